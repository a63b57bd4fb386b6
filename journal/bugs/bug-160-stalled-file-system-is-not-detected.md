# Bug 160: a file system that hung in every call was not detected

**Found by** the tester of the storage fixes (a model), as another case of bug 45.

**Symptom.** Loads ran into their timeout, and the worker stayed `ready`.

**Cause.** The watchdog saw only the calls whose errors `Disk` translates. Every write first hung in `Disk.exists`,
which reports none. The same held for the free space, the list of file sizes, and `close`.

**Fix.** Those calls are tracked too, at the cost of one entry in a concurrent set each.

**Test.** `ImpairedDiskTest.callsThatReportNoErrorsAreTrackedToo`.
