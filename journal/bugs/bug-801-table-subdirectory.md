# Bug 801: a directory inside an Iceberg or Delta Lake table loaded superseded files

**Symptom.** Deleted and duplicate rows, with exit status 0.

**Cause.** Only entries below a directory argument were searched for a table's log, and Iceberg had no rule.

**Fix.** `TableLogGuard` checks every ancestor of every input file, by its given and by its real path, once for each
directory. Iceberg's `metadata` is a common name, so it counts only with a file that has a metadata file's name.

**Options.** Exempting files that are arguments would have kept the earlier advice to list the current files. But
`data/*.parquet` reaches the loader as the same list, so such a list now needs `--ignore-table-log`. Reading the logs
would need Avro, deletion vectors and column mapping.

**Limit.** Iceberg can keep its data outside the table's root. Nothing near those files shows that.

**Test.** `ForeignInputTest.refusesEveryPathIntoATable`.
