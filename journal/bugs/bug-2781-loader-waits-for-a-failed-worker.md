# Bug 2781 (open): `trivet load` and a restore wait 10 s for a worker that is declared failed

**Found by.** A model-labelled review of the fix of [bug 2210](bug-2210-write-waits-for-frozen-worker.md).

**Symptom.** If a worker freezes after such a load has begun, each writer waits 10 s for it once, even after the coordinator has declared it
failed. The load then succeeds.

**Cause.** Only a coordinator's writer has the membership, and so a failure check.

**Fix.** Not attempted. A writer could ask its coordinator once a reply is 2 s late: the loader through `trivet.check_load`, and a worker
through a new message.

**Test.** `WriteAvailabilityTest.clientWriterOmitsAFailedWorkerWithoutATimeout`, an expected failure.
