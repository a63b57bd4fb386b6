# Bug 551: the loader refused INT96 with a zone, and the zone `utc`

**Found by** a tester of these fixes (a model).

**Symptom.** `--create` chose `timestamp` and then refused its own column. `utc` was an unknown zone.

**Cause.** Regressions of the fix of [bug 501](bug-501-parquet-time-zone.md).

**Fix.** INT96 with a zone is `timestamptz`. UTC, in any letter case, counts as no zone.

**Test.** `DataFrameMetadataTest.int96WithAZoneIsCreatedAsTimestamptz` fails without the fix.
