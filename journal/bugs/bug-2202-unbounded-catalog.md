# Bug 2202: dropped tables exhausted every coordinator's heap

**Found by** an independent tester (a model).

**Symptom.** After about 100 cycles of `CREATE TABLE AS` and `DROP TABLE` with 1,000 text columns, all coordinators
exited with `OutOfMemoryError`, and again at each start.

**Cause.** Only the samples of live tables had a budget. A column's list of values took up to 20 KB, in a live or a dropped
table. Nothing bounded comments, view texts or grants either. A snapshot needed three more copies of the catalog.

**Fix.**

- `StatisticsDetail` gives samples and column details a budget each, for live tables and again for retained ones. Over a budget,
  the state machine halves the detail of the table that has most of it for its size. That also applies when it replays an earlier
  release's log. Only estimates and the width of domains change, so each entry keeps its outcome.
- `CatalogSizeLimit` refuses a commit that takes the catalog past 30% of the heap. The leader decides before it appends. A check
  in the state machine was rejected: a release that estimates sizes differently would refuse an acknowledged entry in a replay.
- Snapshots are streamed.

**Tests.** `CatalogGrowthTest`, `CatalogLimitTest` and `LargeSnapshotTest`.

**Cost.** Beyond a budget, estimates are coarser, and text columns are packed less tightly, until the table is emptied. Every entry
is serialized twice. Above half of the limit, the leader applies each entry that may add something twice.
