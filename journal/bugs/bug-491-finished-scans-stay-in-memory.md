# Bug 491: finished scans stayed in memory

**Found by** the core tester (a model). 259d100 has it too.

**Symptom.** After three bucket splits, an eight-way join of a view with 96 `UNION ALL` branches over 1,600 rows ended every worker with
`OutOfMemoryError`.

**Cause.** Each `MorselQueue` registered a callback with its attempt's `diskLag` future, which kept the scan and its filters reachable until
the attempt ended. A co-located join opens a scan for each branch and bucket, and nothing charged that memory.

**Fix.** The callback depends on `anyOf` that future and the scan's end, which removes it when the scan is closed.

**Cost.** Two more futures for each scan.

**Test.** `LargeSectionFailureTest.closedScanIsNotRetainedByTheDiskLagFuture` fails without the fix. The tester's query now returns its answer.
