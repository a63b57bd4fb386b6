# Bug 3540: a refresh kept the lost rows of a view

**Found by** an independent tester (a model).

**Symptom.** Both copies of a materialized view's rows were lost. `REFRESH` succeeded, but the view still gave XX001, although its tables were intact.

**Cause.** A refresh that keeps the rows, or appends to them, never reads them.

**Fix.** Such a refresh first asks the view's workers for their intact sections. If a section has no intact copy on a worker that is up, the refresh computes all rows.

Reading the whole view was rejected, because each incremental refresh would then cost as much as a scan of it. Damage that no read or check has found yet
is therefore kept, like damage that follows the refresh. The query that fails marks it, and the next refresh repairs the view.

**Test.** `LostViewRowsTest`.

**Cost.** One new request to each of the view's workers, without disk I/O. A refresh without changes now waits until a frozen worker is declared failed.
