# Bug 680: a created table omitted a pandas index without a notice

**Found by** the clients tester (a model), as a lead.

**Symptom.** `trivet load --create --skip-unknown-columns` of a pyarrow dataset made a table without the data frame's named
index, and did not say so.

**Cause.** Each file of a dataset has the whole frame's range, so the index's values are unknown. The option turned that
refusal into silence. That suits an existing table without the column, but with `--create` the user chose no columns.

**Fix.** `--create` gives a notice that names the index.

**Test.** `DataFrameMetadataTest.reportsAnIndexThatTheCreatedTableOmits` fails without the fix.
