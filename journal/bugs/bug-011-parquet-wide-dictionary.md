# Bug 11: a wide dictionary loaded its first value in every row

**Found by** the clients tester (a model).

**Symptom.** A fastparquet categorical of 32,767 or more values loaded wrongly, with exit status 0.

**Cause.** Hardwood 1.0.1's mask for a bit width of 32 is 0.

**Fix.** Hardwood 1.1.0. Its API gives strings as references into pages, so the loader copies them once more. One load
of 3.2M rows of 60 columns took 31.1 s against 27.8 s, at a load average of 89 on 32 cores.

**Test.** `ParquetPageTest.decodesDictionaryIndexesOf32Bits`. It fails without the fix, and the reproduction script
passes with it. 40 seeds of the random Parquet comparison found no difference.

**The upgrade alone failed.** 1.1.0 refuses any bytes after a page's PLAIN values, and fastparquet appends eight zeros
to each page. The new tests passed, but the script, which has a real fastparquet file, did not. 1.1.0.Beta3 lacks that
check, but also gzip's CRC check (bug 101). So after that error, `ParquetRepacker` copies the split's row groups to a
temporary file without the zeros, and reading goes on from the same row. That costs such files a second pass and
temporary space. Other trailing bytes stay an error. Two more cases in `ParquetPageTest` cover it. 168 files of
fastparquet 2026.9.0 and Polars 1.44.2, with 870,184 rows, then matched pyarrow's reading in every value. No older
fastparquet was available beyond the script's file.

| Other defect of 1.0.1 | In 1.1.0 |
|---|---|
| Issue 569, BIT_PACKED levels | Fixed, and tested in `ParquetPageTest` |
| Issue 1308, a page with fewer values than its header | Fixed, and tested there |
| Issue 2379, LZ4 | Not fixed: bug 12 |
| Issue 1044, a hang | A JDK defect: bug 231 |
| Issues 1657 and 2382 | Their text could not be found, so they were not checked by name. |

**The lead on `empty_data_pages`.** The description of those files gives pages of 0, 2, 0 and 1 values, and the rows 1,
2 and 3. So pyarrow's reading of no rows is no reference. `skipsDataPagesWithoutValues` builds these pages in version 1,
and both releases load all three rows. The original files were not loaded again.
