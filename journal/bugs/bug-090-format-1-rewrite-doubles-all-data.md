# Bug 90: the rewrite of format 1 needed space for a second copy of all data

**Found by** its author (a model), and admitted in [file-format-2.md](../file-format-2.md).

**Symptom.** During an upgrade a directory grew from 1.5 to 2.9 GB. A cluster that was over half full would have filled
its disks.

**Cause.** A merge's snapshot leased every table. While the largest was rewritten, no file that another rewrite had
replaced was deleted. The earlier attempt only shortened that lease to one table's rewrite. Nothing checked the free
space.

**Fix.** A merge leases only its own table, and the choice of the sources holds no lease. A load of format 1 is
rewritten only if its copy fits half of the free space ([bug 112](bug-112-merge-exceeds-free-space.md)); otherwise it
stays readable as it is. The upgrade's space was not measured again.

**Cost.** On full disks, old loads keep their slower layout.

**Tests.** `CompactionIsolationTest.runningMergeKeepsNoFilesOfOtherTables` and `MergeSpaceTest`.
