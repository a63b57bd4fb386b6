# Bug 2260: the history had only the cost of a statement's last plan

**Found by.** Independent testers, which are models.

**Symptom.** A query with a scalar subquery, an incremental or recursive one, and `REFRESH` showed 8 ms of CPU for 20 s, and the wrong
costliest operator.

**Cause.** Each inner plan replaced the profile, or had its own.

**Fix.** `QueryProgress` adds up the usage of all plans, and afterwards shows the profile of the costliest. The iterations of a recursion
use the statement's progress.

**Test.** `HistoryFiguresTest.statementHasTheCostOfAllItsPlans`.

**Cost.** A sum over the reports at the start of each further plan.
