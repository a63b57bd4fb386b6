# Bug 520: sections stayed suspect after a late mount

**Found by** the tester of the fix of bug 6 (a model), which caused it.

**Symptom.** Two running workers got their second disk late. Their tables stayed unreadable until a restart.

**Cause.** Repair had meanwhile found sections in the present part, and listed them as suspect with a file that lacked the other
part. The recovery of the complete file kept those.

**Fix.** Recovery drops a suspect section whose file has gained a part, and adds it again from the complete file.

**Cost.** None.

**Test.** `ScrubberTest.sectionFromAnIncompleteFileCountsOnceItsDiskIsMounted`.
