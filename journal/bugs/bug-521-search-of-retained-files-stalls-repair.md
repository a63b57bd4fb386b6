# Bug 521: searches of retained files stalled repair

**Found by** the tester of the fix of bug 6 (a model), which caused it.

**Symptom.** A worker with a replaced disk started 10 s before its partner. One round then spent 95 s on futile searches.

**Cause.** Repair searched for each section while its intact holder was merely down. A search read up to 64 MB of each file, and a
round tried all sections.

**Fix.** Repair does not search while a recorded holder is down and not yet replaced. An intact directory without the bucket ends a
search. A round leaves a load once its failed attempts have taken a failure timeout, and tries the sections in random order.

**Cost.** A section whose directory is damaged stays unreadable while its other holder is down and not replaced.

**Test.** `DiskFailureTest.anIntactDirectoryEndsTheSearchForAnotherBucket`. Only the tester's script covers the leader's part.
