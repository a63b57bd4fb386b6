# Bug 441: a file keeps its unused space if no worker has room for its sections

**Found by** the developer of the fix of bug 282 (a model), who recorded it as a limit.

**Symptom.** On the model of `MoveSpaceTest`, one file fills 73% of each of three disks. After a dead worker's replacement,
a quarter of one file stays unused, and the move does not end. Every section has two copies.

**Cause.** A file is freed only as a whole, so its remaining sections need room somewhere at one time. A real file holds
256 MB of input, or an eighth of `memory_bytes`, so this needs disks with hardly more free space than that.

**Fix.** A worker punches holes where a file has the chunks of deleted sections, with `fallocate` through the foreign function API.
That needs no free space. The rewrite remains, because a rotating disk passes over a hole's gap about as slowly as over data, and
because chunks under 4 KB free no block. It now waits until it fits a fifth of the free space, which a round's copies leave.

The leader no longer knows of rewrites. `TemporaryMoves`, the restoration of deleted sections in place and the space reserved for
rewrites (bugs 282, 411 and 440) are deleted.

A restart must not list a section with holes: it would count as a copy. So a durable record precedes the first hole.

| Record | Verdict |
|---|---|
| A file of deleted buckets | Not tried. It needs a free block on a full disk, and a partial restore can separate it from the data. |
| A hole over the section's entry | Not tried. It looks like damage, so every restart would log an error and retain the file. |
| A tombstone: a mask over the first four bytes of the entry | Chosen. The entry's checksum tells the masked, the intact and the damaged state apart, and the chunk offsets stay readable for a second attempt. The file format stays 3. In format 1, which has no entries, the mask is on the first block. |

| Event | Why it is safe |
|---|---|
| A crash before the tombstone's sync | No hole exists. The section is listed again, or, if the mask is torn, its entry counts as damaged. |
| A crash between tombstone and holes | The inventory flags the file, and the leader has it checked again. |
| A failed sync | Every attempt writes and syncs all tombstones again, whatever the page cache shows. |
| A scan or a checksum pass has the section open | It fails a checksum. The section is not listed, so nothing is marked, and the scan reads another replica. |
| A retained file, or one with a second hard link | It is not changed. |

**Earlier attempts.** With the fix of bug 411, three modeled workers with one file each recovered up to 70% full. Letting moves take the
space that was reserved for rewrites kept this case's unused space, and more cases ended with single copies (bug 620).

**Cost.** One sync for each part with a tombstone. Data files are no longer immutable, so a copy of a running worker's directory can have
a hole without its tombstone, which is then a corrupt section. On a file system without holes, a full worker frees a file's space
only once the rewrite fits; [temporary moves](bug-1411-large-old-files-without-holes.md) later returned for that.

**Tests.** `SectionEraserTest` measures the allocated blocks on a full disk, and covers a crash before the holes, open readers and hard links.
`MoveSpaceTest.fileThatFillsMostOfEveryDiskIsFreed` runs the leader's plans on a model in which a deletion frees the space.
