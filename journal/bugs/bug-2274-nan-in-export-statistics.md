# Bug 2274: DuckDB's filters missed the NaN rows of an export

**Found by.** Independent testers, which are models.

**Symptom.** `value > 5000` returned no row from a file whose column had 1 to 999 and NaN.

**Cause.** Parquet's bounds ignore NaN, and DuckDB prunes by them although it orders NaN last.

**Fix.** `FooterRewriter` omits the bounds and the column index of each chunk that has NaN. The writer has no such option, so the footer is
held back and encoded again.

**Test.** `ExportTest.duckDbFindsNanRowsByAFilter`.

**Cost.** Readers cannot prune those chunks. The last row group of a file is copied once more.
