# Bug 96: tests had been weakened

**Found by** the reviewer (a model).

**Slowed real disk.** The test that 21a1f67 changed is back. It failed: a disk that became four times slower was
measured at 19 MB/s for 50, because its seek time could only triple. The bound now follows a slowdown of the whole disk.

**Others.** The estimate test that ae9ab1a deleted is back, and passes. `survivorsKeepTheirHashTables` requires the
exact count again. `ScanSampleTest` fails without the interrupt checks. The five fault test classes that 90e73e0 moved
to `--all` run in `./trivet test` again.

**Missing errors.** `FailureClassifier` excused one whenever an operand failed by itself. It now requires that a construct around that operand
can skip it, or has a NULL operand (`SkippedOperands`). A first fix accepted such a construct anywhere in the script. `FailureClassifierTest` has both cases.

**The test of 105363f.** `CatalogRecoveryTest.coordinatorWithPurgedLogRecoversFromUnreadableSnapshots` passes without that commit's
check, because the later `HistoryGuard` refuses the same log. `gapBeforeThePurgedLogIsDetectedWithoutAHistoryFile` deletes the file on which that guard
depends, and fails without the check: the coordinator starts.

**The spool's files.** When the spool got a parity file, `QueryRecoveryTest` lost its check that there is only one file. It now requires exactly
two, and that the one which it damages is the larger.
