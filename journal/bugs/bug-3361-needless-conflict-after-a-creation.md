# Bug 3361: the creation of an unrelated table made a read conflict

**Found by** an independent tester (a model). The fix of [bug 3340](bug-3340-copy-of-a-source-in-another-schema.md) caused it, and no release has it.

**Symptom.** A transaction created a table from a query, and then read another one twice. The second read gave 40001 if that name was redirected in between.

**Cause.** After any creation, every redirected name was checked, even one that was first read later.

**Fix.** That of [bug 3360](bug-3360-copy-through-a-view-of-another-schema.md): only a name that was read up to the creation starts a conflict.

**Test.** `ConcurrentDefinitionTest.readsAReplacedTableAfterAnUnrelatedCreation`, and four cases of `commitsBesideAnIndependentChange`.

**Cost.** None.
