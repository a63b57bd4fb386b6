# Bug 38: concurrent reads of a large view ended their coordinator

**Found by** the isolation tester (a model).

**Symptom.** 100 sessions that read a view of 30,000 `VALUES` rows ended the coordinator.

**Cause.** Each use parses the view's text again, and only a statement's own text was reserved.

**Fix.** A view's text is reserved like a statement's, until the statement ends. Sessions beyond the shared memory get
53200.

**Test.** `CoordinatorHeapLimitTest.eachOfManySessionsSucceedsOrFailsAlone`.
