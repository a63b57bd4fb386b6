# Bug 75: a view with schema-qualified columns blocked a rename

**Found by** the SQL tester (a model).

**Symptom.** `ALTER TABLE sales RENAME TO ...` gave 2BP01 if a view said `public.sales.amount`.

**Cause.** The view's text keeps the old name as an alias, which a name with a schema does not match.

**Fix.** The rename removes the schema from such names, if the view then has the same plan. It is still refused where an
inner alias of the same name would capture the column.

**Test.** `ViewMetadataTest.viewWithSchemaQualifiedColumnsFollowsARename`. One case of
`AlterTableTest.viewBlocksAChangeOfItsMeaning` expected the bug; it now has the capturing alias.
