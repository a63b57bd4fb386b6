# Bug 4204: an export omitted nan_count

**Found by** a model, by reading.

**Symptom.** The chunks with NaN had no `nan_count`. No result was wrong: `parquet.thrift` has readers assume NaN then.

**Cause.** The fix of [bug 2274](bug-2274-nan-in-export-statistics.md) rebuilt their statistics with a constructor that lacks the field.

**Fix.** `FooterRewriter` keeps it.

**Test.** `ExportTest.duckDbFindsNanRowsByAFilter` reads the counts, and failed before the fix.
