# Bug 381: datasets still lost their index and periods silently

**Found by** the tester of the loader's fixes (a model).

**Symptom.** A partitioned or chunked data frame loaded without its index. Periods that only Arrow had marked loaded as
integers.

**Cause.** A range of another length was ignored, and periods were looked for only in pandas' metadata.

**Fix.** Both are refused. The ids of such a file were already lost when it was written.

**Test.** Two cases of `DataFrameMetadataTest` fail without the fix.
