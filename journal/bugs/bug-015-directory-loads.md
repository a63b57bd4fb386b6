# Bug 15: directory loads dropped partition values and files

**Found by** the clients tester (a model).

**Symptom.** A partition column vanished or was NULL. Dangling links, pipes and empty binary files were skipped.

**Cause.** Partition names were neither decoded nor compared with the table, and `Files.isRegularFile` is false on any
error.

**Fix.** `ListedFile` refuses every entry that is not hidden and not a regular file. An unknown partition column is an
error, unless the user named that directory and all files share it; that gives a notice. Names are decoded, and a value
that is not UTF-8 is refused.

**Test.** `InputFilesTest`. It fails without the fix, and the reproduction script passes with it.
`ParquetLoadTest.takesPartitionColumnsFromDirectoryNames` relied on a dropped column, and now asserts the refusal first.
