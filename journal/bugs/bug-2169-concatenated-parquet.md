# Bug 2169: concatenated Parquet files lost rows

**Found by.** Independent testers, which are models.

**Symptom.** `cat a.parquet b.parquet | trivet load t -` exited with 0 and stored the rows of one file.

**Cause.** The last footer's offsets denote the pages of the first file. If the pages have equal sizes, nothing fails.

**Fix.** `ParquetConcatenationGuard` refuses a file in which another one starts. Bytes before the footer's own file widen the gap
between its last chunk and the footer by as much, so only that many bytes are searched. This also covers a last file without rows
and a truncated first one. Refusing every gap would refuse valid files: Bloom filters may have no stated length, and writers put
their own data there.

**Test.** `ConcatenatedInputTest.refusesParquetFileAfterAnother`.

**Cost.** Reads as many bytes again as the file has in indexes and Bloom filters.
