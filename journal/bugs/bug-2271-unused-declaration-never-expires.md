# Bug 2271: a mount point that was formatted by mistake hides rows

**Found by** an independent tester (a model), on ded4da57.

**Symptom.** `trivet format` runs before the disks are mounted. The workers then use their recorded disks. At any later start without them,
they accept the mount points, and the next mount hides acknowledged rows.

**Cause.** An id superseded the record if it was newer than the recorded id, which a start on the recorded disk did not change.

**Fix.** The record has the time at which the worker last found the disk after a start or an absence, and only a later declaration
supersedes it. Renewing the id itself would have made the worker refuse whole copies of its disk. A time in the future, from a clock
that was set back, is ignored. The first start of this release ends the unused declarations of ded4da57 in the same way.

**Test.** `AbsentDiskTest.unusedDeclarationEndsWhenTheRecordedDiskIsFound`.

**Cost.** One catalog entry for each start of a worker, and a field in catalog format 7. A spare disk that was formatted before the worker's last start must be
formatted again.
