# Bug 501: a Parquet timestamp lost its offset

**Found by** the clients tester (a model).

**Symptom.** 00:30 on 1 February in Berlin was stored in a `timestamp` column as 23:30 on 31 January. The same data
frame as CSV was refused.

**Cause.** Parquet stores instants. The zone is only in Arrow's or pandas' metadata, which the loader did not read for
it.

**Fix.** A value whose zone has an offset at that instant is refused in a `timestamp` or `date` column.
`--allow-rounding` stores it in UTC, as before.

**Test.** `DataFrameMetadataTest.refusesToDropTheOffsetOfATimeZone` fails without the fix.
