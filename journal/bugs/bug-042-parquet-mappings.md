# Bug 42: many Parquet files aborted the loader

**Found by** the size tester (a model).

**Symptom.** The JVM aborted on 87,600 files.

**Cause.** A mapping lasted until a garbage collection, and a process may have 65,530.

**Fix.** `ParquetInput` reads into heap buffers and maps nothing. That costs one copy of the compressed bytes.

**Test.** `InputFilesTest.leavesNoMappingOfAParquetFile`. It fails without the fix, and the reproduction script passes
with it.
