# Bug 93, in part: two unrelated crashes, and a corrupt spool

**Found by** the review of the documents (a model).

## Two crashes

**Symptom.** A worker is killed and returns, and later another one is killed. A statement that saw both failed with 58000, although
only one node was down at a time.

**Cause.** `CrashCounter` keeps a statement that crashes workers from taking down the cluster, and stopped at two crashes.

**Fix.** The limit stayed at two crashes, but an exit stops counting once the worker's next process reports that its cause was
external. The evidence is `CrashMarker`, a file that the JVM creates on an `OutOfMemoryError` or a fatal error. The kernel's
out-of-memory killer leaves none, so `OomKillMonitor` compares its count in `/proc/vmstat` with the one that the last process saved.
Exits count once for each run that they end, and the coordinator now pings the run's workers to assign each exit to its run.

**What failed.** The first fix used no evidence, and allowed eight crashes if the workers returned. So a statement could cause eight,
and still failed after eight unrelated ones. `-XX:+CrashOnOutOfMemoryError` would need no shell command, but changes the log line
that scripts search for.

**Second fix.** The marker does not name a statement: the thread whose allocation fails need not be the one that filled the heap. And a worker
that has not returned has given no evidence. So two exits now stop a query only if it was the only one and a crash is confirmed. Any other query that sees two
is a suspect, and takes a lock that the leader grants with its admissions. An exit under that lock stops its holder. Before each decision, the query waits up to 15 s
for the workers (`QueryRestartTest.queryOutlastsOneCrashAndAKillOfAWorkerThatReturns` fails without the wait).

**Its cost.** A query that does crash workers can end three instead of two, if others run or no worker returns. With a supervisor, the first two
are back by then. A short suspect can wait for a long one. The admission messages have two more fields.

**What remains.** Two crashes that a load or compaction causes are attributed to the only running query. A suspect is also blamed for a third kill, or for a crash
by a query that is not a suspect yet, such as a client's retry. Stopping all other queries for a suspect was rejected without a trial: two kills would
block the cluster for the length of each suspect. Taking the lock after the first exit would delay restarts after every `kill -9`.

**Cost of the first fix.** Two files in a worker's first data directory, and a field in the heartbeat. A restart waits for one ping, for at most 1 s.

**Test.** `FailureAttributionTest.onlyCrashesOfTwoWorkersEndAQuery` tells a shutdown, a kill and a crash apart. `QueryRestartTest` requires
the error after exactly two crashes, with the workers' names, and none after twelve kills or three shutdowns. `CrashMarkerTest` ends real
JVMs. The kernel's counter is tested with a file; a real kill by the kernel was not tried. On real processes, a query outlasted four
SIGKILLs and got 58000 after two SIGSEGVs.

`onlyTheQueryThatCrashesWorkersFails` and `queryOutlastsTwoKillsOfWorkersThatStayDown` fail without the second fix. The test that required 58000 after two kills
asserted the bug, and now requires it after exactly three. On real processes, of two queries on different coordinators, one was queued after two SIGSEGVs, and only
the other failed at the third. A query also outlasted two SIGKILLs of workers that stayed down.

**A crash that was not counted.** The tests' exact counts failed once, and were relaxed for a while on the guess that a peer had reported
the crash first. Logging showed another cause, in 2 of 280 checks: the coordinator had lost its connection, and then had a new one to the
same process. `Network.close` ended the sessions before the event loops, which meanwhile completed the handshake of the coordinator's
ping. A closing transport now refuses handshakes; `TransportTest.closingNodeAcceptsNoNewSession` fails without that.

## A corrupt spool

**Cause.** A spool can be damaged after the client has some of its rows, so no check before the first row prevents the error. Running the
query again does not help either: its rows may come in another order, or differ.

**Fix.** `ParityBlockStore` writes the XOR of every 16 blocks to a second file, and a read restores one unreadable block of those.
Adjacent blocks are in different stripes.

**Cost.** About 1/16 more disk space for a result over 4 MB, up to twice the space if a few rows of megabytes dominate it, and two blocks of
memory while it is written.

**Second fix.** Parity does not cover two damaged blocks of one stripe, a truncated file or a failed disk. So `ResultMirror` also sends the file's blocks
to the workers' disks, in chunks of 256 KiB whose checksums stay on the coordinator. Keeping the last fragment's outputs instead would need no
transfer, but an open cursor would hold the workers' memory outside admission, and a query that scans no table has no such outputs.

**Its cost.** One more transfer and write of a result over 4 MB, that space on the workers while it is open, and a new message. On two unthrottled worker
processes, the first of 3M rows with 32 characters each came after 0.75 s instead of 0.64 s (best of 15). A worker that hangs can delay such a result by 5 s.

**What remains.** The loss of both copies: the spool is unreadable, and a worker with a part of the mirror has failed or lacked the space. The client then
gets only rows with valid checksums, and an error in place of a completion.

**Test.** `QueryRecoveryTest.damagedSectorOfAResultSpoolIsRestored` includes the case that was an expected failure, and
`ParityBlockStoreTest` damages each sector in turn. `corruptResultSpoolFailsTheStatement` now damages 50 sectors and kills the mirror's worker.
`resultIsCompleteOnceItsFirstRowIsSent`, which was an expected failure, and `ResultMirrorTest` cover the mirror. On real processes, zeroing both files under an
open cursor gave 58030 after 101,000 of 3M rows, and now gives all rows.

`QueryRestartTest.queryOutlastsCrashesThatNoQueryCauses` is an expected failure for the remaining limit. No rule of the coordinator can pass it.
`queryEndsAfterTwoCrashesOfWorkersThatReturn` gives it the same events, two confirmed crashes in the runs of the only query, and requires 58000, so that a
query cannot take down a cluster. Only the crashed process could tell the two apart, and a failed allocation does not show who filled the heap.
