# Bug 446: an emptied retiring worker was `ready` while a pinned load had one copy

**Found by** a tester of the operator's procedures (a model), by reading. It was shown on the plan alone.

**Symptom.** A retiring worker that returned empty did not count as lagging for the loads of open snapshots and transactions.

**Cause.** `PinnedRepairPlan` counted only the targets of its copies, which are members.

**Fix.** It also counts each worker that the load's latest map names and that lacks the section, as the repair of live loads does.

**Cost.** None.

**Test.** `MoveSpaceTest.emptiedRetiringWorkerLagsWhileAPinnedLoadHasOneCopy`.
