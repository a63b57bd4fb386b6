# Bug 1410: an upgrade accepts a mount point that has old parts

**Found by** the model-labelled [review of replaced tests](../replaced-tests.md). No release has the bug.

**Symptom.** A disk is absent at the first start after an upgrade, and an earlier absence has left a data file below its mount
point. The worker writes new loads there, and the mount then hides them. If both holders do that, acknowledged rows are hidden.

**Cause.** Without a record, `DirectoryState.chooseId` accepts every directory that has data files. 4b242d6e inferred the absence
from the missing parts of striped files. [Disk identity](../disk-identity.md) lists the case as one without evidence, but on a worker
with several disks those missing parts are evidence.

**Fix.** Data files count for a directory without an id only if it has a part of the newest partial file. Otherwise it is treated like an empty one
of an earlier release: it is used only once the worker lacks no section. Short files are partial too, so that condition is what lets a healthy worker upgrade.

**Limit.** The evidence ends when repair has restored every section, as it did in 4b242d6e. A remnant that is newer than every other partial file is still accepted,
even if its load is gone; 4b242d6e considered only retained files. So the upgrade steps still ask for all disks to be mounted.

**Test.** `LateMountTest.loadAfterAnUpgradeAvoidsMountPointsWithThePartsOfAnEarlierAbsence`, which fails without the fix.
