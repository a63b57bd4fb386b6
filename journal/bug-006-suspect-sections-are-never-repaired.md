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

**Still open.** The unit is a checksummed block. If the restarted worker's entry of that very section is damaged too, or
its file has format 1, nothing locates its blocks; the file is retained. Nor is there an index to search for once both
workers have restarted with damaged directories. A search for a block by its checksum was rejected without a trial: 32
bits match by chance about once in 4 GB of offsets, so it could turn an error into wrong rows.

**Cost.** The inventory has two more fields, and workers have one more request.

**Tests.** `ScrubberTest.sectionsCountAgainOnceTheirReadErrorHasEnded`,
`DiskFailureTest.aCopyCombinesTheIntactBlocksOfOneChunk` and `ReplicaSafetyTest.repairCombinesTwoSuspectReplicas`.
`RetainedFileTest.repairUsesTheBlocksOfAFileWithADamagedDirectory` fails without the search, and
`DiskFailureTest.aCopyUsesAStripedFileWhoseTrailerIsMegabytesFromItsEnd` covers two disks.
`OpenStorageBugsTest.repairUsesTheBlocksOfASectionWithoutItsEntryAfterARestart` is an expected failure.
