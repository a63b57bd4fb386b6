# Bug 2042: a dropped dependent view failed RENAME and DROP

**Symptom.** Builds on several threads got 40001 because another transaction had dropped a view of the table. An independent
tester, which is a model, found it.

**Cause.** Each dependent view had to remain under its name.

**Fix.** `KnownDependents` fails only for a dependent view that is new or has another query. It compares ids, so a renamed
view passes too.

**Test.** `ConcurrentDefinitionTest.commitsBesideAnIndependentChange`.

**Cost.** A new precondition in catalog format 7.
