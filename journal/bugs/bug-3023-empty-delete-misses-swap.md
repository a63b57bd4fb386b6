# Bug 3023: a `DELETE` without rows did not conflict with a swap

**Found by** an independent tester (a model). ded4da57 has this too.

**Symptom.** A job deleted keys that the table lacked, a full refresh with those keys replaced the table, and the job inserted them. They existed twice.

**Cause.** A row change required the name only if an earlier statement had queried it, and an empty deletion stages nothing that a drop could fail.

**Fix.** `Transaction.beginRowChange` always requires the name.

**Test.** One case of `ConcurrentDefinitionTest.refusesCommitThatReliesOnAChangedFact`.

**Cost.** None.
