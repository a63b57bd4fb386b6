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

**Limits.** The unit is a checksummed block. A worker that restarts with a damaged directory cannot locate that file's
blocks, so they cannot complete a partner's damaged copy; the file is retained.

**Cost.** The inventory has two more fields.

**Tests.** `ScrubberTest.sectionsCountAgainOnceTheirReadErrorHasEnded`,
`DiskFailureTest.aCopyCombinesTheIntactBlocksOfOneChunk` and `ReplicaSafetyTest.repairCombinesTwoSuspectReplicas`.
