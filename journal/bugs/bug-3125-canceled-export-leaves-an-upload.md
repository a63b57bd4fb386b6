# Bug 3125: a canceled export left a worker's upload

**Found by** a developer (a model), with the script of bug 2761.

**Symptom.** About one in 200 exports that ended with a short `statement_timeout` left a hidden file `.part-*.tmp`. No reader sees it, but it takes space.

**Cause.** A worker discards a finished file only if the marker is gone. The coordinator discarded the uploads before it deleted the marker, so a file that was written in between stayed.

**Fix.** After the marker's deletion, the coordinator discards its uploads again. It selects them by the hash in their names, because another export may own the destination by then.

**Test.** `S3FaultTest.failedExportDiscardsOnlyItsOwnLateUpload`.

**Cost.** One more listing for a failed export.
