# A commit must not destroy what its transaction did not see

## Problem

`BEGIN; INSERT INTO target SELECT * FROM stage; TRUNCATE stage; COMMIT` deleted a row that another
session had committed meanwhile: the entry said only "truncate table 7". `DROP`, cascades,
`CREATE OR REPLACE VIEW` and `ALTER USER` had the same fault. The last one wrote the whole user, so a
password change undid a concurrent demotion. The options were compared by reasoning, not by measurement.

## How to detect a conflict

| Option | Verdict |
|---|---|
| Table locks, as in PostgreSQL | They need leases and deadlock detection across coordinators, and a frozen client blocks loads. |
| Compare the table's load ids | Compaction replaces them: a false conflict. |
| Compare the highest load id | An id is taken when a load begins, so an older one can commit later. |
| Compare the row count | Misses a concurrent `TRUNCATE` and load of as many rows. |
| **Record the version that last changed a table's rows** | Chosen. Views and users are small, and are compared whole. |

The checks are a new change, `Require`, and not new fields of the old changes, so stored entries replay
as before. After an upgrade, coordinators can differ in a table's `rowsVersion`: 0 from an old snapshot,
or the true version from a replay. The check is therefore "not after the version that was seen" and not
equality, which would have let them decide one entry differently.

## What a transaction has seen

Under `READ COMMITTED` a row can also arrive between the `INSERT ... SELECT` and the `TRUNCATE`.

| The rows as of | Verdict |
|---|---|
| the `TRUNCATE` | Loses that row. So does PostgreSQL, but its users can take `LOCK TABLE` first. |
| the transaction's first statement | Fails a transaction that never read the table. |
| its last query of the table | Tried first, and wrong: a `SELECT count(*)` between the copy and the `TRUNCATE` hid the conflict, and the row was lost. |
| **its first query of the table, or else the `TRUNCATE`** | Chosen. A transaction that polls a changing table and then drops it fails with 40001, and must be repeated. |

A single statement in autocommit is exempt for rows. Its client cannot tell when it began, and beside
constant loads it might otherwise never succeed.
