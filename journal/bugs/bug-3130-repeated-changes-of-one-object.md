# Bug 3130: repeated changes of one object stalled the catalog

**Found by** a model's measurement, as the rest of [bug 2860](bug-2860-entries-copy-all-schemas.md), and a reading of each kind of `Change` and `ObjectEdit`.

**Symptom.** An entry with 5,000 labeled loads of one table took 1.3 s to apply, and a `DROP OWNED` of 1.5 million default privileges 5 s. All statements wait for that.

**Cause.** Each change copied and indexed its whole object, so the time grew with the product of the entry's size and the object's.

| Changes | Fix |
|---|---|
| Loads and deletions | `LoadsEditor` keeps a working copy of the table for a run of them, and merges their statistics as a balanced tree. Their preconditions share one map of the deletions. |
| Replica moves, and the checksums of one label | They are applied together. |
| Added and dropped columns | Loads share their list of stored indexes. |
| Columns, renames, constraints, comments, grants, memberships, replaced views, and loads between such changes | Still one copy or search each. `EntryCost` counts those in a trial before the commit, which gives 54000 at about a second [for one object](bug-3260-drop-owned-of-many-roles-is-refused.md). |
| `DROP OWNED` and `DROP SCHEMA` with default privileges | The catalog has at most 100,000. |

[The figures](../../docs/internals/catalog.md#size) come from `trivet benchmark catalog`. Persistent collections for grants and columns would avoid the refusal, but would slow each
query's reads of them, and were not tried. A transaction applies its earlier changes again at each statement, so one that is refused had already run for minutes, unless one statement made all changes.

The error of a full catalog advised dropping objects, which frees no label. It now gives the labels' bytes, and names the option for the heap.

**Replay.** 10,000 random entries of loads, deletions, moves, merges, truncations and column changes gave the same outcomes, loads, append logs and histories before and after the change.
The sample and the frequent values can differ if an entry has three or more groups of loads for one table.

**Still open.** One `DROP` takes time for all objects that it removes or changes, about 6 ms for 1,000 views; only the catalog's size bounds their number. A restore has no trial.
A label of n tables copies its list n times. Revocations are never refused, and those of one object take quadratic time; `RevocationCostTest` is the expected failure.

**Test.** Four cases of `EntryCostTest`, and `CatalogLimitTest.commitThatWouldStallTheCatalogIsRefused`.

**Cost.** The two limits. A commit with DDL, or with several groups of loads, applies its changes once more on its coordinator.
