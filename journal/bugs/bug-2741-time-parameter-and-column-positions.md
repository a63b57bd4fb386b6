# Bug 2741: a time parameter bound a dropped table with the types of its successor

**Found by** an independent tester (a model).

**Symptom.** A table was dropped, and created again with a column of another name and type. `... AS OF $1 s (moment) WHERE moment < $2`
read `$2` as a date, and lost rows.

**Cause.** The fix of [bug 2660](bug-2660-time-parameter-hides-past-types.md) matched columns by name, but an alias list or a star matches them by position.

**Fix.** If the statement has another parameter, the types must agree by position too. Otherwise it gives 0A000, and asks for a literal time.

The tester also saw a prepared statement whose time is `current_setting(...)` keep its parameter's type when the setting changed. That is
unchanged: it was described with the table of its time, and a prepared statement keeps its parameter types, as in PostgreSQL after `ALTER COLUMN TYPE`.

**Test.** `UndoTest.timeParameterCannotDecideATypeByColumnPosition`.

**Cost.** Such a statement is refused even if it names only columns that kept their types.
