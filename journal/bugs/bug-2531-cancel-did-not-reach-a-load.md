# Bug 2531: `pg_cancel_backend` did nothing to `trivet load`

**Found by.** A lead from independent testers, which are models.

**Symptom.** The function returned true, and the load committed.

**Cause.** The loader writes straight to the workers, so its session has no running statement.

**Fix.** A cancel request also takes the open load from `DirectLoads` and aborts it. `trivet.finish_load` then fails with 57014.
Before the load begins, as while `--create` infers types, the session is idle as any other, and only `pg_terminate_backend` ends
it.

**Test.** `LoadCancelTest`.

**Cost.** None.
