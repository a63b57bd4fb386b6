# Bug 2426: `system.loads` forgot a label's later loads

**Found by** an independent tester (a model).

**Symptom.** After 1,000 further loads, `system.loads` showed only a label's first load, so its row counts were too low.

**Cause.** A label keeps only the record of its first load.

**Fix.** The label's checksums have the row count of each table. The rows that no kept record has appear as one record
for each table. A label from before format 5 has no counts.

**Test.** `OldLoadRecordTest.labelKeepsItsRowCounts`.

**Cost.** More work for each label in a query of `system.loads`.
