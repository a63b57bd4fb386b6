# Bug 793: a sync that followed a failed one was trusted

**Found by** a model, by reading.

**Cause.** After a failed `fsync`, Linux marks the unwritten pages clean. Reads return them until they are evicted, and
the next `fsync` succeeds. The next message repeated a failed sync, and a reopened member read its log from those pages.

**Fix.** The syncs of `LogDirectory` form one chain of futures, so one failure fails all later ones, and the member
closes. An interrupt ends only the wait, because an abandoned sync would consume the error unseen. Each start of a member
copies the last two segments to new files. Older ones were synced before a later entry was written.

| Option for the restart | Verdict |
|---|---|
| Exit the process | The page cache outlives it. |
| A marker file that requests the rewrite | The failing disk may not store it, and the process may die first. |
| Compare the cache with `O_DIRECT` reads | Not every file system has them, and the rewrite is needed anyway. |
| Rewrite at every start | Chosen. It costs three syncs and two segments of 8 MB (or of one larger entry); not timed. |

**The other syncs** were read, and none repeats a file's sync:

| Writer | After a failed sync of the file |
|---|---|
| A worker's data file (`StripedFileWriter`) | The parts still have temporary names. The writer or the next start deletes them, and a retry takes a new file id. |
| `Disk.replaceFile`: snapshots, `member-state`, `history` | The file is not renamed, and the next call creates a new temporary file. |
| A received snapshot | Nothing is replaced. The leader's next transfer has a new request id, and so a new directory. |

A directory cannot be rewritten in this way. Its sync is repeated only after a restart of the member or another rename,
which relies on the file system to stop accepting writes after a failed write of its journal.

**Test.** `LogSyncTest.failedSyncIsNotRetried` and `restartedMemberDoesNotRelyOnPagesThatItsPredecessorWrote` failed
before the fix. The second reverts the old inode through a hard link. No test uses a failing device.
