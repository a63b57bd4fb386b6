# Bug 2311: an emptied worker is reported with another catalog's files

**Found by** the [fault check](../fault-check.md) (a model), on real processes (K11). The real case was seen once, and not repeated.

**Symptom.** A worker returns empty while two others are down, and gets `has_foreign_files`. Two such workers would give 55000 for all reads.

**Cause,** inferred for the real case. The worker seals a load before it has the catalog's history, and the load is aborted. It then stores an unused load and
lacks a confirmed start, which is `LOST_START` unless two workers have that start.

**Fix.** That case exempts a worker that has no history at all, no removal version, and no load of 7026cb3. A worker gets the history with the commit of each of
its loads, so a backup of 259d100 or later has one, and an older backup has the old load ids.

**Rejected by reasoning.** The removal version alone would miss backups of 259d100. Giving an empty worker the history before its first load would make it a
witness of the start, and two of them would hide a restore of the others.

**Test.** `EmptiedWorkerTest`, on the inventories of that case. Its load had an id of 7026cb3, which no running cluster assigns, and now has a current one.

**Cost.** None.
