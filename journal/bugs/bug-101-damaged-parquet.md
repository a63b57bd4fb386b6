# Bug 101: a damaged Parquet page loaded wrong values

**Found by** the bulk and loader testers (models).

**Symptom.** One flipped bit gave other values, or aborted the JVM.

**Cause.** Hardwood 1.0.1 accepted missing header fields and wrong sizes, and skipped gzip's CRC. The lead on footers
held too: a row group whose count became 0 was skipped.

**Fix.** Hardwood 1.1.0 checks all three. `ParquetRange` compares the footer's redundant counts, offsets and NULL
statistics.

**Test.** Three cases in `ParquetPageTest` fail without the fix. The script passes.

**What remains.** Every bit of three files with page checksums was flipped in turn: 36,320 flips, 24,892 refusals, no
crash, and 5 changed results. Three changed a decimal's scale in the footer, which pyarrow misreads too. pyarrow refuses
the other two. One made a nullable column required, and led to the check of NULL statistics, after which the flips were
not repeated. The other changed a level size in a version 2 page header, and became [bug 806](bug-806-parquet-level-sizes.md).

**The limit.** The claim that no evidence exists was false for that page header, which contradicted its levels. It holds where
the damaged file is the file that a writer produces for other data: a reader is a function of the bytes, so it cannot refuse one
and load the other. `UndetectableInputTest` constructs such a pair and asserts that the bytes are equal. Parquet has no checksum
for headers and footers, and often none for pages.

Minimum and maximum statistics are partial evidence that the loader does not use. They are optional, may be truncated, and say
nothing about a changed value that stays in range, so checking them would cost a comparison of every value and not remove the limit.
