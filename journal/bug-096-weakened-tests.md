# Bug 96: tests had been weakened

**Found by** the reviewer (a model).

**Slowed real disk.** The test that 21a1f67 changed is back. It failed: a disk that became four times slower was
measured at 19 MB/s for 50, because its seek time could only triple. The bound now follows a slowdown of the whole disk.

**Others.** The estimate test that ae9ab1a deleted is back, and passes. `survivorsKeepTheirHashTables` requires the
exact count again. `ScanSampleTest` fails without the interrupt checks. The five fault test classes that 90e73e0 moved
to `--all` run in `./trivet test` again.

**Missing errors.** `FailureClassifier` excused one whenever an operand failed by itself. It now also requires a NULL operand, or a
construct that can leave an operand or row unneeded, in the shrunk script. It does not check that the construct covers the failing
operand. `ScriptTesterTest.reportsAMissingErrorThatPostgresqlRaisesUnderEveryPlan` failed before.

**The test of 105363f.** `CatalogRecoveryTest.coordinatorWithPurgedLogRecoversFromUnreadableSnapshots` still passes without that commit's
check, because the later `HistoryGuard` refuses the same log. Without both, it does not pass: the coordinator never recovers, the test
gives up after 60 s, and the cluster's shutdown then hangs.

`ScriptTesterTest.reportsAMissingErrorBesideAnUnrelatedConditional` shows the remaining case, as an expected failure.
