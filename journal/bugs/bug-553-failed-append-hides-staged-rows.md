# Bug 553: a disk that filled during a load made its staged rows unreadable

**Found by** a tester of the fixes (a model).

**Symptom.** With 15 MB free on the second disk of both workers, a `COPY` of 130 MB failed with 53100, although the first disks had gigabytes free.

**Cause.** The staged rows moved on to the other disk. But a `DiskFile` failed every read after one failed append, so the seal could not read the
earlier ones.

**Fix.** In a file with only synchronous appends, whose callers have seen the error, a failed append no longer fails reads. It still fails a sync.

**What failed.** Failing only the reads that overlap the failed append broke `DiskQueueTest.aFailedAppendFailsLaterSyncsAndReads`, whose rule for
asynchronous appends stays.

**Cost.** None.

**Test.** `DiskQueueTest.aFailedSynchronousAppendLeavesEarlierBytesReadable` fails without the fix.
