# Bug 3021: a later grant revealed what was removed before it

**Found by** an independent tester (a model). ded4da57 has it too.

**Symptom.** An owner dropped a column, added a filter to a view or truncated a table, and only then granted `SELECT`. A user whose `REPEATABLE READ`
transaction was already open read the removed values, which no state of the catalog had allowed.

**Cause.** The latest grants were applied to the snapshot's definitions and rows.

**Fix.** `LaterGrants` finds a read that the snapshot does not allow, for lack of `SELECT`, of `USAGE`, of the membership behind `SET ROLE`, or of the
privilege of a view's owner. It gives 40001 if the relation, or one below a view, has changed since. `system.columns` and `EXPLAIN` follow that rule.
A later grant on an unchanged relation still holds at once, as in PostgreSQL.

A user who may read a view in the snapshot still reads that version after its filter is tightened. That shows only what the snapshot allowed.

**Test.** `PrivilegeTest.laterGrantRevealsNothingThatWasRemovedBeforeIt` and `laterGrantRevealsNoFormerStatistics`.

**Cost.** A transaction that gets a privilege while it runs also has to retry after a mere load into that table.
