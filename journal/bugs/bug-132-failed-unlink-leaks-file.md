# Bug 132: a file whose deletion failed once stayed until a restart

**Found by** a tester (a model).

**Symptom.** A table was dropped during 8 s of I/O errors. Its files were still there long after.

**Cause.** The worker forgot a file before it deleted it, and only logged a failure. Unfinished parts, staging files and
spill files were treated alike.

**Fix.** All four use `Disk.discardFile`, which remembers the names that it could not delete. The scrubber retries them
every 5 s, and so does each successful call. No such name is used again, so a late deletion cannot hit another file.

**Cost.** A disk that has failed for good keeps the names of its discarded files in memory.

**Test.** `ScrubberTest.repeatsADeletionThatHasFailed`.
