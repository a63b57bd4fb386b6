# Bug 3340: a copy of a table's columns got the rows of a table in another schema

**Found by** an independent tester (a model). It is a remainder of [bug 3301](bug-3301-copy-of-swapped-source.md).

**Symptom.** As there, but the source's schema was replaced, or the search path led to another table.

**Cause.** The compared names include the schema's id.

**Fix.** After the creation of a table, a read also fails if `ResolvedNames` has seen its name redirected.
The rule of [bug 3360](bug-3360-copy-through-a-view-of-another-schema.md) has replaced this check.

**Test.** Two cases of `ConcurrentDefinitionTest.refusesCommitThatReliesOnAChangedFact`.

**Cost.** Such a transaction gives 40001.
