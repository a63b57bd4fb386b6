# Bug 2311: an emptied worker is reported with another catalog's files

**Open.** It deletes nothing, and ends when the absent workers return.

**Found by** the [fault check](../fault-check.md) (a model), on real processes (K11).

**Symptom.** A worker returns empty while two others are down, and gets `has_foreign_files`. Two such workers would give 55000 for all reads.

**Cause,** inferred for the real case. The worker seals a load before it has the catalog's history, and the load is aborted. It then stores an unused load and
lacks a confirmed start, which is `LOST_START` unless two workers have that start.

**Rejected by reasoning.** Exempting a worker without a removal version would miss restored backups of 259d100, which have none either. Exempting loads that began after
the start would miss a backup taken before the start reached the worker. Both trade a false alarm for deleted files. Sending the history with each load was not tried.

**Test.** `EmptiedWorkerTest` is an expected failure, on the inventories of that case.
