# Bug 535: a coordinator on an empty disk admitted a replaced process

**Found by** the tester (a model) who tried to break the fix of bug 510.

**Symptom.** The schedule of that bug returned an old view again.

**Cause.** Each node knew only the processes that its own disk had seen.

**Fix.** Each node also fetches the list from every new process of a coordinator, and from all at its own start.

**Test.** `ReplacedCoordinatorTest.replacedProcessStaysRefusedAfterRestarts`. The tester's script passes.
