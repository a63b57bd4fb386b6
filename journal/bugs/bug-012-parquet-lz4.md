# Bug 12: an LZ4 page was stored as its compressed bytes

**Found by** the clients tester (a model).

**Symptom.** 26 of 59 values of a valid file were wrong.

**Cause.** Hardwood copies a Hadoop LZ4 block whose two sizes are equal. It also refuses a block of several chunks.

**Fix.** The upgrade to 1.1.0, the newest release, fixed neither. `HadoopLz4Decompressor` reads the framing, and
lz4-java the chunks. Hardwood has no API for codecs, so it is installed in a private field by reflection; every load
test fails if that field changes.

**Test.** Two LZ4 cases in `ParquetPageTest`. They fail on 1.0.1 and on plain 1.1.0. The script passes.
