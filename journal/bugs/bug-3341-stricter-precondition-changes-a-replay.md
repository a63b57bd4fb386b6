# Bug 3341: a stricter precondition changed the replay of a log

**Found by** an independent tester (a model). It was seen once, and no release writes such a log.

**Symptom.** A commit of 640be65c was rejected when 81b51815 replayed its log, so an acknowledged row was gone.

**Cause.** The fix of [bug 3300](bug-3300-replacement-with-the-same-text.md) changed `View.hasSameQuery`, which the logged `KnownDependents` uses too.

**Fix.** Only the new `KnownRelation` compares the column names.

**Test.** `StoredDependentsTest` applies such an entry.

**Cost.** None.
