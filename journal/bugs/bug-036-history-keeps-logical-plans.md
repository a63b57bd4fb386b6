# Bug 36: the query history kept logical plans

**Found by** the isolation tester (a model).

**Symptom.** The 23rd query of `information_schema.columns` with 100,000 columns ended the coordinator.

**Cause.** The history measured only a plan's fragments, but the plan also referenced its optimizer, with the unpruned
logical plan and the snapshot. Each cursor did too.

**Fix.** `QueryProgress` keeps a copy without the planner, and a cursor releases its plan.

**Test.** `CoordinatorHeapLimitTest.historyAndCursorsKeepNoLogicalPlan`.
