# Bug 3301: a copy of a table's columns got the rows of its replacement

**Found by** an independent tester (a model). It is a remainder of [bug 3202](bug-3202-copy-of-altered-source.md).

**Symptom.** `CREATE TABLE copy (LIKE source)`, a concurrent swap of the source for one with another column order, and `INSERT INTO copy TABLE source` stored exchanged values.

**Cause.** The second read was compared with the first only by table id.

**Fix.** It is also compared by name.
The rule of [bug 3360](bug-3360-copy-through-a-view-of-another-schema.md) has replaced this check.

**Test.** One case of `ConcurrentDefinitionTest.refusesCommitThatReliesOnAChangedFact`.

**Cost.** Such a transaction gives 40001. In PostgreSQL the swap waits.
