# Bug 6: a section with two suspect copies was never repaired

**Found by** the durability tester and the storage tester (models).

**Symptom.** After a transient read error on both replicas, or with damage in different columns of each, queries still
worked but repair stopped. Later disk replacements lost the section.

**Cause.** A section that had failed a read left the inventory for good, and repair needed one wholly intact holder.

**Fix.** The worker verifies suspect sections again every 5 s, in at most a tenth of the time, and lists them as intact
if they are. The inventory names suspect sections, and repair uses them as sources after the intact ones. A copy that
finds a run of chunks on no single replica takes each chunk, and then each block, from any replica that has it. A
section without an intact holder gets a request of its own, so that one beyond repair does not block the others; such
attempts also take at most a tenth of the time.

A worker that restarts with a damaged directory or trailer lists no section of that file. Repair now names such workers
as sources too. If no listed copy has a block, they search the last 64 MB of their retained files for the partner's
index, which starts the section's entry on every replica (`SectionEntrySearch`). The chunk offsets follow it. The section
is then suspect like any other, and each block is verified against the partner's checksums.

If that entry is lost too, the worker recomputes the block's offset (`RetainedBlockReader`). A file's layout follows from
the indexes of its sections, and repair has by then copied or requested them all. An attempt has at most four candidates: a
seal's or a copy's order of chunks, with all of the worker's sections of the load or those that no other old file has.
The partner's checksum decides, so a wrong candidate passes as rarely as a damaged block does in any read.

Files of format 1 have two more candidates, for their row groups in sequence.

If no replica lists the section's index, each worker looks for it in its retained files (`DirectoryRecovery`). A file of
format 3 has its entries, directory and trailer twice, and the search finds the earlier trailer. In format 2, it corrects one
damaged byte of the directory or trailer by their checksum. It accepts that only if the correction is unique, every entry then
matches its own checksum, and the buckets ascend.

If both replicas have lost the directory, `EntrySequence` finds a file's entries by their chunk lengths, which add up to the offset of the first. They ascend by
bucket, so `PositionalRecovery` takes the one at the bucket's position among those that the catalog assigns to the worker. It refuses unless the counts are equal and every section that the
worker lists has its proposed index. The other replica must propose an equal index, which stands in for the lost checksum of the entry.

Each worker rewrites its files of formats 1 and 2 as files with a backup, chunk for chunk, once the leader has found them to be this
cluster's. A rewrite by compaction, which sorts the loads of format 1, was rejected without a trial: it needs room for a whole load on
every worker and conflicts with row changes, while this needs room for one file and no catalog entry.

**Limits.** In these cases queries fail with an error, and the files are retained. The last two need the damage to precede that rewrite,
and the bytes that would identify the section or its offsets then exist nowhere.

- The same block is damaged on both replicas, or in format 3 all four copies of an entry or a directory. No fix is possible
  in general, because the bytes no longer exist.
- Both workers have restarted with damage to their directory, in files of an earlier release, beyond the one byte above, and an entry
  is damaged too, the files have format 1, or a worker has several files of the load or has moved sections of it. Only the directory says to which bucket an entry belongs, and the catalog has no checksums of sections. A
  section under the wrong bucket passes all its checksums, yet gives wrong joins and takes another section's deletions.
  Correcting a byte of an entry, or of a directory of format 1, was rejected by calculation: wider damage to 100 KB passes for
  one byte once in 170 times, and no second checksum would notice the wrong page bounds that can result.
- In a file of an earlier release, the entry is lost, the partner's block is damaged, and the layout cannot be recomputed:
  sections have moved to or from the worker since it wrote the file, several of its files of the load are unreadable, or
  `memory_bytes` has changed. Trying every offset was rejected without a trial: 32 bits match by chance about once in 4 GB of
  offsets, so it could turn an error into wrong rows.

A tester (a model) once saw no recovery by position in 75 s, at a load average of 150. That did not repeat: two more runs of its script recovered every table, within
30 s and 60 s of the start. One attempt that fails after 8 s delays its load by 72 s, which would explain it, but no log remains.

**Cost.** The inventory has two more fields, and workers have two more requests. A worker keeps the index of each
section that it could not repair in memory, outside its accounting. New files store their indexes twice, which adds about 12
bytes for each page of 2,048 values.

**Tests.** `ScrubberTest.sectionsCountAgainOnceTheirReadErrorHasEnded`,
`DiskFailureTest.aCopyCombinesTheIntactBlocksOfOneChunk` and `ReplicaSafetyTest.repairCombinesTwoSuspectReplicas`.
`RetainedFileTest.repairUsesTheBlocksOfAFileWithADamagedDirectory` fails without the search, and
`DiskFailureTest.aCopyUsesAStripedFileWhoseTrailerIsMegabytesFromItsEnd` covers two disks.
`RetainedBlockReaderTest` and `RetainedFileTest.repairUsesTheBlocksOfASectionWithoutItsEntryAfterARestart` cover lost
entries. `RetainedFileTest.repairRestoresALoadAfterBothDirectoriesAreDamaged` covers the backup, and `OldFormatRecoveryTest`
the files of earlier releases. `FileUpgradeTest.format2LoadSurvivesTheTruncationOfBothReplicas` covers their rewrite.

`format2LoadSurvivesTheLossOfBothDirectoriesBeforeItsRewrite` covers the recovery by position. No test has replicas whose proposals differ.

`OldFormatRecoveryTest.sectionOfATruncatedFormat2FileIsRecovered` is the expected failure for the second limit, on one replica's file. Its truncation now takes a part of the last entry.
