# Bug 2660: a time parameter bound the past with today's types

**Found by.** Independent testers, which are models.

**Symptom.** After `ALTER COLUMN sold_at TYPE date`, `... FOR SYSTEM_TIME AS OF $1 WHERE sold_at < $2` read `$2` as a date and lost rows.
The fix of [bug 2302](bug-2302-rewrite-ends-the-past.md) caused it; ded4da57 refuses the read.

**Cause.** The protocol fixes the types of parameters and results before the values arrive, so the description used today's columns.

**Fix.** Such a statement has no one set of types, so it gives 0A000 and asks for a literal time. That also covers a dropped table of the
same name with other types. A changed length or scale is no obstacle.

**Test.** `UndoTest.timeParameterCannotDecideTheTypeOfAnotherParameter`.

**Cost.** None.
