# Bug 3540: a refresh kept the lost rows of a view

**Found by** an independent tester (a model).

**Symptom.** Both copies of a materialized view's rows were lost. `REFRESH` succeeded, but the view still gave XX001, although its tables were intact.

**Cause.** A refresh that keeps the rows, or appends to them, never reads them.

**Fix.** Such a refresh first asks the view's workers for their intact sections. If a section has no intact copy on a worker that is up, the refresh computes all rows.

Reading the whole view was rejected, because each incremental refresh would then cost as much as a scan of it. Damage that no read or check has found yet
is therefore kept, like damage that follows the refresh. The query that fails marks it, and the next refresh repairs the view.

**Test.** `LostViewRowsTest`.

**Cost.** One new request to each of the view's workers, without disk I/O. An independent tester (a model) measured these medians in ms, before and after the fix,
over 100 alternating runs with 3 workers on a busy machine:

| Other tables | Unchanged | Append | Merge |
|---|---|---|---|
| 0 | 19.6, 20.7 | 46.9, 47.4 | 83.5, 80.8 |
| 1,500 | 19.4, 28.5 | 44.5, 51.0 | 79.3, 76.9 |

In that version, a worker described all its loads under the store's lock. It now describes only the view's loads. The same script then gave these, without the fix and with it:

| Other tables | Unchanged | Append | Merge |
|---|---|---|---|
| 0 | 16.0, 16.8 | 39.0, 39.9 | 67.9, 69.3 |
| 1,500 | 16.7, 18.5 | 39.3, 40.9 | 72.0, 70.6 |

A refresh without changes waits until a frozen worker is declared failed: up to 4.8 s, where it took 0.2 s. With three of four workers frozen, it can fail with 58000.
