# Bug 2560: the substitutes of an absent disk displace the undo data

**Found by** a model, with the script of [bug 2661](bug-2661-repair-displaces-undo-data.md) and fuller disks, after that fix.

**Symptom.** The disks of three workers are 70% full. About 5 s after one disk is unmounted, the retained data is released, and `UNDROP` gives 42P01.

**Cause.** The worker's remaining disk fills, so repair copies its other sections to substitutes, up to their last byte. They have all
their disks and under 20% free, so `ReleasePlan` releases for them.

**Fix.** `ReleasePlan` counts a worker's substitute copies as free, down to 12.5% of really free space. A substitute for a running
worker copies only while it keeps 15% free, if the catalog has retained loads. Live loads are exempt once that worker has lagged for the
replacement delay, and their copies come first.

The limit alone would not do: the next small load would release. The first version applied it only while the disk was absent, and failed after
the mount, when the sections are still suspect and the worker still counts as unwritable. On real disks at 77%, the second one released
30 s after the mount, by a shortage of 0.1% when the worker could rewrite its sparse files. So a running rewrite counts as free too.

**Test.** `ReleasePlanTest.spaceOfARewriteCountsAsFreeUnlessTheDiskIsNearlyFull`, and `SubstituteSpaceTest` on a cluster. That replaces the expected failure, which ran no repair and whose worker held no substitute copy.

**Cost.** On such full disks, live sections can have one copy for 60 s, as when a worker is down, and retained ones until there is room.

**Limit.** If the second copies of the live rows leave under 12.5% free after those 60 s, retained data is released. The disks cannot hold both
then, and a second fault would otherwise lose live rows.
