# Bug 86: reused labels and report rows in `trivet load`

**Found by** a model-labelled review of the journal.

**Symptom.** Other files under a committed label stored nothing. Headerless text lost a row, `1.234` beside `950` was a
fraction, and total, unit and repeated header rows were data.

**Cause.** A skipped load read no file, and nothing looked for these rows.

**Fix.** A labeled load hashes its rows, and a retry reads its files again for that. A supposed header is refused if a
name recurs or resembles its values (from a3b67e70). `GroupingEvidence` refuses a column whose every value fits grouped
integers, if it has both forms. `ReportRowGuard` and `HeaderFinder` refuse the three kinds of row. `ColumnSums` also finds a
total under any other label, such as `Gesamt` or none, by adding up the columns. A few clean files now need an option,
and each field of a text file of up to 32 MiB is scanned twice more.

**Test.** `LoadSessionTest` and `AmbiguousTextTest`, which fail without the fix. Of 68 variants of a sample, loaded into
a declared table, 45 gave the same rows, 5 what their changed content demands, and 18 were refused. None was misread.

**What remains.** `Ann,Oslo` above `Bob,Rome`, a column of only `1.234` and `15.875`, and a last row `All stores,3`
below 1 and 2 are also, byte for byte, clean files with another meaning. No rule can load those and refuse these. `LoaderKnownBugsTest`
has all three.
