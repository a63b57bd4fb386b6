# Bug 2182: a write committed after a revocation of USAGE or SELECT

**Symptom.** An open `DELETE` committed after `REVOKE USAGE ON SCHEMA`, and a copy after `REVOKE SELECT` on its source. An
independent tester, which is a model, found it.

**Cause.** Only privileges that change data were kept until the commit.

**Fix.** `CommitChecks` keeps every privilege of a statement that writes, also those of a view's owner and `USAGE` on a
schema of the path.

**Test.** `ConcurrentDefinitionTest.refusesCommitThatReliesOnAChangedFact`.

**Cost.** A write's catalog entry has a few more preconditions for each relation that it reads.
On a busy host, alternating with ded4da57, the medians of 100 one-row `INSERT ... TABLE` statements were 145, 84 and 90 ms,
against its 120, 90 and 98 ms. The noise exceeds any difference.
