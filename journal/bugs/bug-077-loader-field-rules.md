# Bug 77: four deviations from the loader's rules

**Found by** the clients tester (a model).

**Symptom.** Intervals were rounded, `--null` dropped a row of quoted empty fields and ignored Parquet strings, and a
CSV header `PAR1` was taken for Parquet.

**Cause.** Intervals had no check, quoting was inferred from NULL flags, `ColumnConverter` lacked the option, and four
bytes decided the format.

**Fix.** `IntervalChecker`, which also refuses `1,5 hours`; a flag for quotes in `TextRecord`; `--null` for Parquet
strings and partition values. The magic number must be followed by binary data. Requiring the trailer would have read a
truncated Parquet file as text.

**Test.** `AmbiguousTextTest` and `InputFilesTest`. They fail without the fix, and the script passes.
