# Bug 274: Parquet files from pandas lost their index and units

**Found by** the clients tester (a model).

**Symptom.** `--create` omitted an index of consecutive ids. Durations and periods loaded as integers without a unit.

**Cause.** Those are described only in the footer's `pandas` and `ARROW:schema` entries, which the loader ignored.

**Fix.** `DataFrameMetadata` reads both, the second with Arrow's own `arrow-format`. A named range is a column, a
duration an interval, and a period is refused. Loads that relied on the old reading now fail with the column's name.

**Test.** Three cases of `DataFrameMetadataTest` fail without the fix.
