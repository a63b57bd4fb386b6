# Bug 3027: a change of a view ignored its concurrent replacement

**Found by** an independent tester (a model). ded4da57 has this too.

**Symptom.** A transaction that had copied a view replaced it, and so reverted another session's new filter. And a user replaced a view's query while an administrator
took it over, and then read a table with the administrator's privileges.

**Cause.** The required query was that of the current statement, not of the first read. A change of owner required none.

**Fix.** `ReadSet.requireName` requires both. `ObjectChanges.setOwners` calls it for every view and materialized view.

**Test.** Two cases of `ConcurrentDefinitionTest.refusesCommitThatReliesOnAChangedFact`, and three of `refusesAdministrationThatMissesAChangeOfTheUser`.

**Cost.** One of the two gets 40001.
