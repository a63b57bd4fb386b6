# Bug 3130: repeated changes of one object stalled the catalog (partly open)

**Found by** a model's measurement, as the rest of [bug 2860](bug-2860-entries-copy-all-schemas.md), and a reading of each kind of `Change` and `ObjectEdit`.

**Symptom.** An entry with 5,000 labeled loads of one table took 1.3 s to apply, and a `DROP OWNED` of 1.5 million default privileges 5 s. All statements wait for that.

**Cause.** Each change copied and indexed its whole object, so the time grew with the product of the entry's size and the object's.

| Changes | Fix |
|---|---|
| Loads and deletions | `LoadsEditor` keeps a working copy of the table for a run of them, and merges their statistics as a balanced tree. Their preconditions share one map of the deletions. |
| Replica moves, and the checksums of one label | They are applied together. |
| Added and dropped columns | Loads share their list of stored indexes. |
| Memberships, also those of a restore or a `DROP ROLE` | `MembershipEditor` keeps a working copy for each member. A member that has no members needs no search for a cycle. |
| Grants and revocations | `GrantsEditor` keeps an `AclEditor` for each object from its second edit on, until a change that may read the grants. It applies each edit that can neither break a chain of grant options nor form a cycle. |
| The tables of one label | They are added together. |
| Columns, renames, constraints, comments, other grants, replaced views, and loads between such changes | Still one copy or search each. `EntryCost` counts those in a trial before the commit, which gives 54000 at about a second [for one object](bug-3260-drop-owned-of-many-roles-is-refused.md). |
| `DROP OWNED` and `DROP SCHEMA` with default privileges | The catalog has at most 100,000. |

[The figures](../../docs/internals/catalog.md#size) come from `trivet benchmark catalog`. Persistent collections for grants and columns would avoid the refusal, but would slow each
query's reads of them, and were not tried. A transaction applies its earlier changes again at each statement, so one that is refused had already run for minutes, unless one statement made all changes.

The error of a full catalog advised dropping objects, which frees no label. It now gives the labels' bytes, and names the option for the heap.

**Replay.** 10,000 random entries of loads, deletions, moves, merges, truncations and column changes gave the same outcomes, loads, append logs and histories before and after the change.
The sample and the frequent values can differ if an entry has three or more groups of loads for one table.
18,000 random entries of grants, memberships, roles, owners and loads gave the same errors, roles, grants and estimated sizes before and after the working copies of grants and memberships.

**Still open.** These take quadratic time, and are never refused. `RevocationCostTest` is the expected failure, for the first.

- Separate revocations on one object, if each grantee has passed the privilege on. A fix needs a search of only the dependent grants, and was not tried.
- Separate revocations of one owner's default privileges, `DROP OWNED` statements, or dropped columns of one table.
- Grants or revocations on many objects, if an `ALTER` or a `DROP` follows each statement, or if the objects have over 100,000 grants together. Only each object's grants have a limit.
- A restore of roles that are nested thousands deep, because each membership searches for a cycle.

A drop or a restore takes linear time, about 0.1 s for 1,000 tables of 50 columns, and only the catalog's size bounds their number.

**Test.** `EntryCostTest`: ten times the edits allocated 75 to 97 times the bytes in `repeatedEditsOfOneObjectTakeLinearTime`, and now 10 to 11 times.
`DeferredEditsTest` compares one entry of random changes with an entry for each.
`CatalogLimitTest.commitThatWouldStallTheCatalogIsRefused` expected the refusal of 4,500 memberships of one role. It now expects them to commit, and a chain of 1,500 nested roles to be refused.

**Cost.** The two limits. A commit with DDL, or with several groups of loads, applies its changes once more on its coordinator. The working copies of an entry's grants take up to about 14 MB ([bug 3590](bug-3590-working-copies-exhaust-the-heap.md)).
