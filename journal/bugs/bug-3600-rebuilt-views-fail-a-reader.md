# Bug 3600: an unchanged rebuild of views failed a transaction that had created a table

**Found by** an independent tester (a model). The fix of [bug 3360](bug-3360-copy-through-a-view-of-another-schema.md) caused it, and no release has it.

**Symptom.** After `CREATE TEMP TABLE AS` from one view, dbt rebuilt that view and another with the same queries. The first read of the other gave 40001.

**Cause.** A view stores no types, so `CopiedColumns` compared its id.

**Fix.** `ColumnComparison` also accepts another view that applies the same text to relations with the same columns. Comparing only the column
names would let a copy round the values of a column whose type has changed.

**Test.** `ConcurrentDefinitionTest.comparesTheColumnsOfRebuiltViews`.

**Cost.** A view that is rebuilt with another text still counts as changed, even if its types are the same. So does one whose table has gained a column.
