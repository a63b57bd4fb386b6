# Bug 3602: `DROP COLUMN ... CASCADE` dropped a view that did not use the column

**Found by** an independent tester (a model), in a comparison with PostgreSQL.

**Symptom.** Dropping the second column of `t` with `CASCADE` dropped the view `SELECT x3 FROM t x (x1, x2, x3)`, without a notice. A materialized view lost its rows too.
Without `CASCADE` the drop gave 2BP01, and a change of the column's type gave 0A000. PostgreSQL keeps the view.

**Cause.** A view counted as using a column if its text has another plan without it. Aliases apply by position, so the later ones moved.

**Fix.** `ViewAnalyzer.findTextWithoutColumn` removes the column's aliases from the text, and accepts the result if it has the original plan.
The edit `SetQueryText` stores it, and keeps concurrent pins.

**Test.** `AlterTableTest.viewKeepsItsColumnAliasesAfterAChangeOfAnUnusedColumn`, and three cases of `viewBlocksAChangeOfItsMeaning`.

**Cost.** Catalog format 7 has one more edit. For concurrent DDL, the new text counts as a replacement of the view.
