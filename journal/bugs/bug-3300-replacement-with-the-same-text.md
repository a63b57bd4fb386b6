# Bug 3300: a replacement with the same text was no conflict

**Found by** an independent tester (a model). The fix of [bug 3201](bug-3201-needless-conflicts-of-views.md) caused it, and no release has it.

**Symptom.** A migration added a column and replaced `SELECT *` by the same text, so the view gained the column. A concurrent transaction reverted that, or created a view whose `NATURAL JOIN` got the column.

**Cause.** `View.hasSameQuery` ignored the column names, and the view had no pinned count before or after.

**Fix.** `KnownRelation` compares them.

**Test.** Two cases of `ConcurrentDefinitionTest.refusesCommitThatReliesOnAChangedFact`.

**Cost.** None.
