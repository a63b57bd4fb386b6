# Bug 2045: the audit log omitted what `trivet load` had loaded

**Found by** an independent tester (a model).

**Symptom.** `system.queries` had no row for a load, and no row of `system.query_history` had its table or its row
count.

**Cause.** The table is a parameter of a procedure, and the procedures did not use their `QueryRecord`.

**Fix.** `trivet.finish_load` publishes its record with the row count, and with the table's name in a comment before its
text.

**Test.** `LoaderLabelTest.logsTheTableAndTheRowCount`.

**Cost.** None.
