# Bug 2860: entries of schemas, default privileges and loads stalled the catalog

**Found by** a model's measurement of the promise that an entry takes time near its own size.

**Symptom.** One commit kept every coordinator's state machine busy for up to minutes, and all statements wait for that.

**Cause.** Schemas and default privileges were lists, which each edit searched and copied, and whose size was estimated anew for each entry.
`DROP OWNED` copied the default privileges once for each of them. Each load of an entry copied its table's commit log, of up to 2 MB.

**Fix.** `IndexedValues` keeps both collections in an `IndexedMap`, and is stored as the same array. `HistoryEditor` appends an entry's commits
together. The precondition `KnownReferences` uses the index of foreign keys, and no longer reads all tables.

`ALTER DEFAULT PRIVILEGES` charged its session for each owner, not for each schema. For 2,000 schemas and as many grantees it built 28 million
grants, and got 54000 after 20 s. The index would make those larger, so each schema is now charged.

| Entry | Before, with up to 40,000 schemas | After, with 1.5 million (840 MB) |
|---|---|---|
| One schema or default privilege | 20 ms | 0.05 ms |
| 20,000 schemas | 53 s | 87 ms |
| 20,000 default privileges | 86 s | 149 ms |
| `DROP OWNED` of a role that has nothing | 26 s | 0.2 ms |
| 10,000 loads, of a table with 131,072 retained commits and no such schemas | 13 s | 57 ms |

Each schema has default privileges. The entries were applied in one process. The first column is elapsed time at a load average of 190 to 600 on
32 cores, and the second is the thread's CPU time, so the ratios are too high by a small factor.

**What remains.** A change of a table's loads still reads its loads and its history, which [have bounds](../../docs/internals/catalog.md#size).
[Bug 3130](bug-3130-repeated-changes-of-one-object.md) covers repeated changes of one object, and a `DROP OWNED` of many default privileges.

**Test.** `EntryCostTest` compares allocated bytes, which do not depend on the host's speed. Three of its cases fail without the fix.
`CatalogLimitTest.defaultPrivilegesAreChargedForEachSchema` covers the charge.

**Cost.** A schema with default privileges counts 560 bytes toward the catalog's limit, instead of 280. Without `ORDER BY`, `pg_namespace` lists
schemas by name, not by creation.
