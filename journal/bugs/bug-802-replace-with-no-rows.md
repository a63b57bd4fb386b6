# Bug 802: `--replace` with a file that has no rows emptied the table

**Cause.** The load committed its `TRUNCATE` at any row count. A failed export often leaves only a header.

**Fix.** `FileLoader` refuses a total of 0 rows before the commit, whatever the format, unless `--allow-empty` is given or
the load has created the table. One empty file among others is accepted, because Spark writes such parts routinely.

**Test.** `ForeignInputTest.replacesRowsWithNoneOnlyOnRequest`.
