# Bug 2171: a leftover label confused tables of two schemas

**Found by** an independent tester (a model).

**Symptom.** A load into `south.sales` under the leftover label of `north.sales` gave 42710 in place of 55000.

**Cause.** `LoadLabelGuard` identified tables by name.

**Fix.** It uses the schema and the name. An id would be wrong for a retry that drops and creates its table.

**Test.** `LabelChecksumTest.reportsALeftoverLabelForTheSameNameInAnotherSchema`.

**Cost.** None.
