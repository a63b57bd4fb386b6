# Bug 806: a damaged header of a version 2 Parquet page loaded NULLs

**Cause.** The header's level sizes locate the levels and the values, and no checksum covers them. Hardwood 1.1.0 checks only
that they fit the page. It ignores `num_nulls`, and does not check the range of levels that are one bit wide.

**Fix.** `ParquetLevelChecker` reads the levels of each version 2 page while the splits are planned. Their runs must cover
the page's values, stay in range, end exactly at the stated size and agree with `num_nulls`. It reads no value. A chunk of
version 1 pages costs one or two header reads, because there the sizes are inside the page's body.

**Options.** Refusing any repetition level in a flat column is shorter, but a run of bit width 0 is valid there, and that rule
would miss damage to the other size. A `num_nulls` of 0 counts only beside page statistics, in case a writer collects neither.

**Test.** `ParquetBitFlipTest` flips every bit of the pages of a file with four encodings, and expects the original rows or an error.
Without the fix, one flip changes the rows. 146 files from apache/parquet-testing, pyarrow and DuckDB gave the same
rows (106) or the same error (40) before and after it. fastparquet's version 2 pages were not tried.
