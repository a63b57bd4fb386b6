# Bug 3241: a rewrite that waits for the retention may no longer fit (open)

**Found by** an independent tester (a model). The fix of [bug 2790](bug-2790-merge-displaces-undo-data.md) causes it.

**Symptom.** The disks are 65% full, and one load takes 40% of them. A `DELETE` removes 40% of its rows. Other loads then use the free space, and fail with 53100
while the deleted rows take 16% of the disks. Even a retention of 0 frees nothing.

**Cause.** The rewrite waits until its source is not retained, or less than 20% is free. A rewrite may take 80% of the free space, so by then one of over 16% of the capacity does not fit.

**Fix.** None was built. Rewriting such a load at once would release the undo data again, which is worse than a refused load, so the fix of bug 2790 stays.
Left to try: rewrite a load in parts, or reserve the rewrite's space against other loads.

**Test.** `RewriteSpaceTest.delayedRewriteFreesDeletedRows` is the expected failure.
