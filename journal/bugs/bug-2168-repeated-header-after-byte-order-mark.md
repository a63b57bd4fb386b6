# Bug 2168: a repeated header was loaded as a row

**Found by.** Independent testers, which are models.

**Symptom.** Concatenated CSV files with a byte-order mark and quoted names stored the second header as a row. So did a second
header in another letter case or column order, and the rows below the latter had their values swapped.

**Cause.** After the mark the reader takes quotes as data, and `ReportRowGuard` compared the exact texts.

**Fix.** `HeaderMatcher` compares the names as columns are matched, in any order, without marks and quotes.

**Test.** `ConcatenatedInputTest.refusesHeaderOfAnotherFile`.

**Cost.** A key of up to 8 characters of the first field, and one binary search, for each row. A data row that consists of the
column names needs `--header-line`.
On a busy host, a load of 4 million rows took 12.6 to 13.1 s of CPU time in three runs, and 12.9 and 13.2 s in two of ded4da57.
