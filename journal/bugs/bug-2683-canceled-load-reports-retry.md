# Bug 2683: a canceled `trivet load` tells its user to retry (open)

**Found by.** An independent tester, which is a model.

**Symptom.** After `pg_cancel_backend`, a loader that is still sending rows fails with 40001, "restarts or broken connections
interrupted every replica ...; retry the load", instead of 57014. Nothing is stored.

**Cause.** The fix of bug 2531 aborts the load. The workers then refuse its rows with 55000, which `LoadWriter.checkReplicas` takes
for a restart. Only `trivet.finish_load` reports the cancellation, and the loader does not reach it.

**Fix.** Not attempted. The loader needs a call that asks its coordinator why the load has ended.

**Test.** `LoadCancelTest.loadWhoseRowsTheWorkersRefuseReportsItsCancellation`, an expected failure.
