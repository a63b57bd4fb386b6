# Bug 4402: UPDATE, MERGE and ALTER TABLE ignored the bound on temporary tables

**Found by** a model, on real processes with a tmpfs of 63 MB for each worker.

**Symptom.** One transaction updated a temporary table of 4 MB a worker 14 times, and left 7 MB free without an error. A few more statements would have blocked all loads.

**Cause.** `RowChangeCommands.writeLoad` opened every load as that of a permanent table.

**Fix.** It looks the table up. Only the loads of deleted positions stay exempt, so `DELETE` works at the bound.

**Test.** `RetainedSpaceTest.changesOfATemporaryTableLeaveSpaceForLoads`. Its three cases filled the disks before.
