# Bug 2125: an absent worker lowers the limit on retained sections

**Found by** an independent tester (a model), on ded4da57.

**Symptom.** The worker with the most memory restarts, and `FOR SYSTEM_TIME AS OF` then gives 72000.

**Cause.** The limit came from the mean memory of the workers that were up.

**Fix.** `ReleasePlan` sums the last known memory of every member. If the leader has never seen one, the limit does not apply.

**Test.** `RetentionLimitTest.absentWorkerDoesNotLowerTheSectionLimit`.

**Cost.** While a member has been down since before the leader started, only the limits on loads and space bound the retained sections.
