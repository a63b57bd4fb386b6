# Bug 3000: a torn write of the log counted as corruption

**Found by** an independent tester (a model). ded4da57 has it too.

**Symptom.** Power failed during one write of several log entries. The write's first page was lost, and later pages were stored. No
acknowledged entry was damaged. A single coordinator did not start and advised a restore. Two such coordinators of three waited
for each other for ever.

**Cause.** Since [bug 109](bug-109-corrupt-entry-erases-later-ones.md), any intact entry after an unreadable one counted as
corruption. Ratis 3.2.2 (`SegmentedRaftLogWorker`) writes up to 128 entries before one `fdatasync`, and a disk stores their sectors in
any order.

**Fix.** The log alone cannot distinguish that from a zeroed sector of synced entries. So `SyncedIndexFile` records Ratis's flush
index before every acknowledgment: a follower's reply, and the leader's reply to the submitter. `LogDirectory` accepts an unreadable entry
as torn only if it is in the open segment, is above that index, and has a sector that still holds Ratis's preallocated zeros.
`HistoryGuard` then checks the remaining log as before. Without a readable `synced-index`, as at the first start after an upgrade, the old rule applies.

**Limit.** A higher index is not synced, which would add an `fdatasync` to every commit. If power fails *and* the disk zeroes a sector
of entries that it synced in about the last second, the start drops them. The same already happened if the disk lost those writes
entirely. To the cluster that is an old disk: `RestartGuard` lets the peers restore the entries, and `RestoreDetector` notices if none has them.
[Bug 301](bug-301-unrecorded-definition.md) is the exception.

**Cost.** One write of 12 bytes to the page cache for each sync of the log, and two syncs at a start.

**Tests.** `TornWriteTest` and `MemberStorageTest.loneMemberDropsAZeroedSectorOnlyIfItWasNotSynced`.

**Other files.** A reading of every other writer found none that depends on the order of one write's pages.

| Files | Why the order does not matter |
|---|---|
| Data files, snapshots, `Disk.replaceFile` (history journals, staging manifests, `history`, `member-state`), backups and exports | They are synced under a temporary name, and then renamed. |
| Staged rows | A start deletes them, unless a shutdown has synced them and then written the manifest. |
| Tombstones, which are written in place | Each is independent. A torn one makes only its deleted section unreadable, and holes follow the sync. |
| Process ids and the count of out-of-memory kills | They are not synced, and their readers ignore damaged contents. |
