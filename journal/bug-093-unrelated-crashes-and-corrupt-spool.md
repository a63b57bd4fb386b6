# Bug 93, in part: two unrelated crashes, and a corrupt spool

**Found by** the review of the documents (a model).

## Two crashes

**Symptom.** A worker is killed and returns, and later another one is killed. A statement that saw both failed with 58000, although
only one node was down at a time.

**Cause.** `CrashCounter` keeps a statement that crashes workers from taking down the cluster, and stopped at two crashes.

**Fix.** It stops a statement once two workers that crashed under it are both still down, or after eight crashes. A limit must
remain: `kill -9` and the kernel's out-of-memory killer look the same to every other process.

**Cost.** A statement that does crash workers, and runs longer than their restart takes, now crashes up to eight, one at a time.

**Test.** `FailureAttributionTest.queryOutlastsSuccessiveRestartsOfTwoWorkers`. It replaces `onlyCrashesOfTwoWorkersEndAQuery`, which
required the bug. `QueryRestartTest.queryEndsOnceTwoWorkersThatCrashedUnderItAreDown` and `queryEndsAfterEightCrashesOfWorkersThatReturn`
test both limits. They first required the error at exactly the second and the eighth crash, and one run had none after the eighth. A crash
counts only once the coordinator has lost its own connection, so they now require the error, and that it comes no earlier.

## A corrupt spool

Not changed. A spool can be damaged after the client has some of its rows, so no check before the first row prevents the error. Running the
query again does not help either: its rows may come in another order, or differ. A second copy would be on the same disk, which can fail
whole. The client gets only rows with valid checksums, and then 58030 in place of a completion, as from a PostgreSQL
server whose disk fails during a result. `QueryRecoveryTest.corruptResultSpoolFailsTheStatement` tests that.

`queryOutlastsTwelveUnrelatedCrashes` and `resultIsCompleteOnceItsFirstRowIsSent` are expected failures for the two remaining limits.
