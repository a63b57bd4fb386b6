# Bug 3028: two concurrent column renames changed a view

**Found by** an independent tester (a model).

**Symptom.** Two transactions gave unused columns of two tables the same name. A view with a `NATURAL JOIN` of them then had one more join column. The tester saw it once.

**Cause.** Each rename checked the view against the other table's old names.

**Fix.** `RENAME COLUMN` requires the definitions of the other relations that those views read.

**Test.** One case of `ConcurrentDefinitionTest.refusesCommitThatReliesOnAChangedFact`.

**Cost.** A rename conflicts with DDL of those relations.
