# Bug 251: a snapshot returned to workers that had been stopped

**Found by** a tester (a model), as another case of bug 154.

**Symptom.** A `REPEATABLE READ` transaction survived the retirement of two workers. Once its load was merged or
truncated, its next read failed with 58000.

**Cause.** For a load that the catalog no longer has, each statement fell back to the snapshot's original map.

**Fix.** Each coordinator remembers the last map of every leased load (`LastReplicaMaps`). It updates them in each
maintenance interval, in each such statement, and before it agrees that a worker is `spare`. Repair and retirement cover
those maps too.

**Cost.** One pass over the leased loads in each interval.

**Test.** `StorageAvailabilityTest.repeatableReadOutlivesAllWorkersOfItsSnapshot`, with a truncation.
