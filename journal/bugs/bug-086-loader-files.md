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

## Files with two meanings

`Ann,Oslo` above `Bob,Rome`, a column of only `1.234` and `15.875`, and a last row `All stores,3` below 1 and 2 are also,
byte for byte, clean files with another meaning. No rule can load those and refuse these. The first fix concluded that all
must load. That was wrong: the loader can refuse both meanings, if the ambiguous files are few and an option decides.

| Case | Evidence that lets a file load | Otherwise |
|---|---|---|
| A header under `--create` | A column whose values all have a format that its name lacks (`HeaderEvidence`), or a second file with the same names. A name such as `N/A` or a blank one is no evidence, except for pandas' index. | Refused; `--header-line` |
| `1.234` | A point that cannot group digits anywhere in the load, four integer digits in the column, or a scale of 3 that the user declared | Refused; `--decimal-separator` |

A comma as the delimiter is no evidence: tools write such files in any locale. A dictionary of usual column names was rejected as another guess.

Of 114 variants of two samples under `--create`, 7 are newly refused: two with only a header, and five in which the only
column with an unambiguous point became text, where `1.5` may be a version. The others give the same result as before.

**The total row stays a limit.** There are two possible signs: the label, which is free text in any language, and the sum.
The sum is evidence only where a coincidence is rare. With three uniform values from 1 to 9, the last is the sum of the others
in 36 of 729 files, or 4.9%, and it always is in the sequences 1, 2, 3 and 100, 200, 300. A total of rounded or filtered
rows, or an average, equals no sum at all. So refusing every possible total means refusing every file whose last row has a
label and a number. `ColumnSums` refuses from three terms and a sum of 10. `UndetectableInputTest` fixes the documented behaviour below that.
