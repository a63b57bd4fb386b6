# Bug 801: files of a table were loaded if its log was not visible

**Found by.** A model-labelled review of the known issues.

**Symptom.** Superseded files were loaded from S3 under a policy for only the argument's prefix, and from an Iceberg table whose
data is outside its root.

**Cause.** A denied listing counted as an empty one, and only directories were evidence of a table.

**Fix.** If the listing of a possible log is denied, a file with a UUID in its name is refused: the writers of all these formats
use one. Refusing every file would end all loads under such a policy. A Parquet file is refused anywhere if its footer has
`iceberg.schema`, which Iceberg's Java writer stores, or if it has both Iceberg's form of name and field ids, as PyIceberg's files
do.

A policy often limits only listings, and allows reads of the whole bucket. So the loader then also asks for the files that have a fixed name in the logs of
Delta Lake, Hudi and Iceberg's Hadoop catalog. That finds tables which have adopted files with ordinary names.

**Test.** `HiddenTableLogTest`.

**Cost.** Plain output of Spark or pyarrow has UUIDs too, and needs `--ignore-table-log` under such a policy. So does a file that
was copied out of an Iceberg table. Such a policy adds up to five requests for each parent prefix.

**What remains (open).** An ordinary file that a table has adopted without rewriting it has neither sign. If the log is outside its parent directories, or can be neither listed nor read by a fixed name, the loader
receives the same names and bytes as without the table, so no rule can refuse that file and load an ordinary one.
`HiddenTableLogTest.refusesAdoptedFileOutsideItsTableRoot` is an expected failure.
