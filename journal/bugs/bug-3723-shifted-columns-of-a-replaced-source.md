# Bug 3723: a write still used shifted columns after a change of schema, through a copy, or in `UPDATE` and `MERGE`

**Found by** an independent tester (a model), who read the fix of 3603.

**Symptom.** A transaction read `s`, and another changed the columns of that name. A write then stored `s.b` in `t.a`, if the name had moved to another schema, if it read a new copy of `s`,
or if it was an `UPDATE` or `MERGE` with positional aliases.

**Cause.** `ShiftedColumns` identified a name by the id of its schema, did not track copies, and checked only statements that call `beginLoad`.

**Fix.** It also compares each name that a lookup has tried, as `CopiedColumns` does. After a copy of shifted columns, it fails a write that reads a relation which the transaction has created.
`UPDATE`, `MERGE` and `DELETE` count as writes.

**Test.** Nine cases of `ConcurrentDefinitionTest.refusesCommitThatReliesOnAChangedFact`, and three of `commitsBesideAnIndependentChange`.

**Cost.** These writes give 40001 even if they name their columns, or read another new table than the copy. A transaction's first query of a name needs a few more catalog lookups.
