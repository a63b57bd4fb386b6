# Bug 2683: a canceled `trivet load` told its user to retry

**Found by.** An independent tester, which is a model.

**Symptom.** After `pg_cancel_backend`, a loader that was still sending rows failed with 40001, "restarts or broken connections
interrupted every replica ...; retry the load", instead of 57014. Nothing was stored.

**Cause.** The fix of bug 2531 aborts the load. The workers then refuse its rows with 55000, which `LoadWriter` takes for a restart.
Only `trivet.finish_load` reported the cancellation, and the loader did not reach it.

**Fix.** Before it reports 40001, the loader calls `trivet.check_load`, and reports that call's 57014 or 57P01 instead.

**Test.** `LoadCancelTest.loadWhoseRowsTheWorkersRefuseReportsItsCancellation`.

**Cost.** One call in a load that has failed.
