# Bug 2308: a rewrite changed a `REPEATABLE` sample

**Found by** a model's reading of the manual (K8).

**Symptom.** The same seed selected other rows after compaction or a split of buckets, although no row had changed.

**Cause.** A hash of the row's address decided, and a rewrite changes addresses.

**Fix.** With `REPEATABLE`, the hash covers the row's values and its rank among equal rows. Equal rows are interchangeable, so the sample depends only on the
table's contents, and each of them is still selected independently. A sample without `REPEATABLE` lasts one statement, and still uses addresses.

**Cost.** Such a sample reads all columns, computes a SHA-256 of each row and sorts the table, on its workers if it has a distribution key. Filters on other columns no longer
reach the scan, and the estimator does not know the sample's size. Each seed selects other rows than in ded4da57. A stored row id would avoid the sort, but changes
the data format, and adds 8 bytes to each row of every table.

On three worker processes of a busy host, alternately, a sample of 1% of 3M rows of three integers took 2.06, 1.63 and 1.66 s, against 0.34, 0.18 and 0.19 s
in ded4da57. Without `REPEATABLE` it took 0.25 to 0.35 s, against 0.14 to 0.23 s; that code is unchanged, and ded4da57's cluster had run for longer.

**Test.** `RepeatableSampleTest`. Its comparison across a split of buckets failed without the fix.
On real processes, the compaction after a `DELETE` changed a sample of ded4da57 from 99 to 110 rows, and now leaves it at 116.
