# Bug 2441: a backup succeeded although its location was replaced

**Found by.** Independent testers, which are models.

**Symptom.** Another disk was mounted on the location while the coordinator was paused. The backup succeeded, neither disk restored it, and
its manifest hid the other disk's earlier backup.

**Cause.** Only workers looked for the marker, and only before a copy.

**Fix.** The marker is checked before and after each section and the manifest. A manifest that was written without it is deleted again.

**Test.** `S3FaultTest.backupFailsIfItsLocationIsReplacedBeforeAWrite`.

**Cost.** One more request for each section.
