# Bug 96: tests had been weakened

**Found by** the reviewer (a model).

**Slowed real disk.** The test that 21a1f67 changed is back. It failed: a disk that became four times slower was
measured at 19 MB/s for 50, because its seek time could only triple. The bound now follows a slowdown of the whole disk.

**Others.** The estimate test that ae9ab1a deleted is back, and passes. `survivorsKeepTheirHashTables` requires the
exact count again. `ScanSampleTest` fails without the interrupt checks. The five fault test classes that 90e73e0 moved
to `--all` run in `./trivet test` again.

**Still open.** `FailureClassifier` excuses a missing error whenever an operand fails by itself, which
`ScriptTesterTest` shows as an expected failure. The test of 105363f has not been shown to fail without its fix.
