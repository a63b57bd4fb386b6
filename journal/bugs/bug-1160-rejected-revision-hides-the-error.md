# Bug 1160: a rejected revision hid a wrong estimate

**Symptom.** A query of `ReplanningTest` estimates 9 rows for a fragment that stores 190,000. On one loaded core, 5 of 8 runs
still began to replicate those rows, until the broadcast's limit stopped them. Results were not affected.

**Cause.** A poll during the fragment corrected the estimates, and kept the plan because the fragment was too far along to start over.
The committed row count then matched the corrected estimate, so no search ran at the point where a switch discards nothing.

**Fix.** After a rejected revision, the coordinator searches again when the fragment commits.

**Wrong guesses.** It was found while tracing a failure of `ReplanningTest.plansTheRemainderFromACommittedOutput`, which it did not
cause. Nor did measured rates. That failure depended on the build: two join orders were both predicted at 0.16 s, and one put the
underestimated join last. 975ea80d planned again in 0 of 8 runs, and a build with the other order in 8 of 8.

**Test.** `RevisionTest.reconsidersARejectedRevisionWhenTheFragmentCommits`.
