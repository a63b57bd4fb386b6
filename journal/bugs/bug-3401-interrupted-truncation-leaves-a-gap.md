# Bug 3401: an interrupted truncation later left a gap in the catalog's log

**Found by** an independent tester (a model).

**Symptom.** A deposed leader was killed while it truncated a closed segment. It restarted and worked. About 1,500 commits later, a restart reported
"the log continues at index", and the coordinator copied a peer's catalog. With the same gap on all coordinators, none would have started.

**Cause.** Ratis truncates the file before it renames it, and derives the name to purge from the entries that it has read. The purge failed at the old name,
and left that file and its successors. The next purge deleted later segments.

**Fix.** At a start, after all checks have passed, `LogDirectory.repairSegments` renames such a file. A gap that the newest readable snapshot covers
is no corruption, and the segments before it are deleted. Any other gap is still refused, and keeps its files.

**Test.** `LogGapTest`.

**Cost.** None.
