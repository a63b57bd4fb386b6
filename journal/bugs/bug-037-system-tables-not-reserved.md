# Bug 37: concurrent catalog queries ended their coordinator

**Found by** the isolation tester (a model).

**Symptom.** 100 sessions that each listed one table's columns, in a catalog of 50,000, ended the coordinator.

**Cause.** Each built the whole system table, with an object for each value, and reserved memory only for its own short
text.

**Fix.** Rows share equal constants, and each is reserved in the session's memory. Sessions beyond the shared memory get
53200. The filter is still applied after the table is built.

**Test.** `CoordinatorHeapLimitTest.eachOfManySessionsSucceedsOrFailsAlone`.
