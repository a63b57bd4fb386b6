# Bug 430: many loads or a full disk could block an upgrade from 7026cb3

**Found by** a model-labelled review, as a lead without a script. No upgrade of that size was run.

**Cause.** A worker described all its old loads in one reply, which had to fit 64 MB and arrive within the failure
timeout. And it was not admitted if any disk refused the file `preserved-loads`.

**Fix.** A reply covers at most 256 loads, and ends after 4 MB of indexes. The list of preserved loads takes effect in
memory, and one disk is enough to store it. Until one has, the worker records no history, so a restart compares its
files again.

**Test.** `LegacyDirectoryTest.manyLoadsAreListedInPages` and
`fullDiskPostponesTheListOfPreservedLoadsUntilTheNextHistory`.
