# Bug 3361: the creation of an unrelated table makes a read conflict (open)

**Found by** an independent tester (a model). The fix of [bug 3340](bug-3340-copy-of-a-source-in-another-schema.md) causes it.

**Symptom.** A transaction creates a table from a query, and then reads another one twice. The second read gives 40001 if that name was redirected in between.

**Cause.** After any creation, every redirected name is checked, even one that was first read later.

**Left to try.** Check only the names that were read before the creation.

**Test.** `ConcurrentDefinitionTest.readsAReplacedTableAfterAnUnrelatedCreation` is the expected failure.
