# Bug 2446: the remains of damaged files block their own repair

**Found by** an independent tester (a model), on ded4da57.

**Symptom.** One of two disks, 72% full, is replaced. Repair fills both and never ends, so sections keep one copy.

**Cause.** The other disk keeps its half of every file until all sections of the load have two copies, which need that space.

**Fix.** `DamagedFiles` deletes them once each section has one confirmed copy, but only on a worker that has all its disks, is under 10% free, and has more
damaged bytes than free ones. A retained file cannot be released with its own sections, because its directory, which names them, is unreadable.

**Test.** `LiveDiskFailureTest.replacementOfAFullDiskEndsAndReleasesNoRetainedRows`.

**Cost.** In that state the deleted parts can no longer supply a page that the other copy turns out to lack.
