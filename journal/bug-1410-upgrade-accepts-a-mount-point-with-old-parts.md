# Bug 1410: an upgrade accepts a mount point that has old parts

**Found by** the model-labelled [review of replaced tests](replaced-tests.md). It is open, and a regression from 4b242d6e.

**Symptom.** A disk is absent at the first start after an upgrade, and an earlier absence has left a data file below its mount
point. The worker writes new loads there, and the mount then hides them. If both holders do that, acknowledged rows are hidden.

**Cause.** Without a record, `DirectoryState.chooseId` accepts every directory that has data files. 4b242d6e inferred the absence
from the missing parts of striped files. [Disk identity](disk-identity.md) lists the case as one without evidence, but on a worker
with several disks those missing parts are evidence.

**Workaround.** Mount all disks before the first start. Hidden files are intact; `trivet format --keep-data` makes them usable
after an unmount.

**Test.** `LateMountTest.loadAfterAnUpgradeAvoidsMountPointsWithThePartsOfAnEarlierAbsence`, an expected failure.
