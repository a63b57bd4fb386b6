# Bug 792: a recreated log segment got no directory sync

**Found by** a model, by reading.

**Cause.** The log's directory was synced only if its names had changed. One append can truncate the log, which deletes
`log_inprogress_N`, and create that name again.

| Option | Verdict |
|---|---|
| Compare inode numbers too | A file system may reuse the number at once. |
| A flag that Ratis's `truncate` hook sets and the next sync clears | Ratis calls the hook when it queues the truncation, so another message's sync could clear the flag too early. |
| The same flag, cleared when the append has ended | Chosen. Ratis's flush of the new entries lies in between. |

**Test.** `LogSyncTest.recreatedSegmentGetsADirectorySync` failed before the fix.
