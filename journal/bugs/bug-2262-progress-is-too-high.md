# Bug 2262: `progress` was too high

**Found by** an independent tester (a model), on the web page of ded4da57.

**Symptom.** A self-join with a costly residual condition showed 84% after a tenth of its time. An `UPDATE` of 1.2 million rows showed 100% for half of its time.

**Cause.** Progress counted the values that the plan's operators read and emit. Pairs that a join compares and rejects were not among them, nor was the seal of the written rows.

**Fix.** A join counts the pairs on which it evaluates its condition, and the rest are extrapolated from its probe side. Where no figure is known, progress is
NULL, and the page says "progress unknown": while that side is too small to extrapolate from, and once a write has only its seal and commit left. The pairs of
a join that has not started are still not estimated, so progress can go back when it starts.

One run each on three worker processes of a busy host, polled four times a second. The workers report twice a second.

| Statement | Before | After |
|---|---|---|
| Such a self-join of 8 million rows, after a quarter of its 2 to 3 s | 65% | 29% |
| An `UPDATE` of 3 million rows, in the second half of its 2 s | 100% | NULL |

**Test.** `QueryProfileTest.progressCoversThePairsThatAJoinRejects`, and `OpenBugTest.progressOfAnUpdateIsUnknownWhileItSeals`. The latter
replaces an expected failure that asked for a figure below 1.

**Cost.** One counter update for each batch of pairs of a join with a residual condition, which was not timed. Each operator's report has one more number.
