# Bug 472: `current_setting` after `set_config` gave the old value

**Found by** the clients tester (a model), as a lead.

**Symptom.** In one select list, PostgreSQL gives the new value, also to views, `pg_settings` and conversions in the time zone.

**Cause.** Assignments are applied after the query has run, and reads are bound as constants. A first fix compared positions in the text
([bug 550](bug-550-aggregate-after-set-config.md)), which was wrong for grouping, `ORDER BY`, views and subqueries.

**Fix.** A statement with `set_config` is bound repeatedly. Each binding shows in which stage PostgreSQL evaluates each access
(`SettingStages`), and so the values for the next one (`StatementSettings`). A read that would need two values, as before the call
in a query with several rows, gives 0A000 and assigns nothing.

**Cost.** At least three bindings of such a statement. The 0A000 also refuses a few statements in which both values give the same result, such as
`extract(epoch FROM t)` before an assignment of the time zone.

**What remains.** `FROM`, `WHERE`, grouping and windows precede the select list for all rows. Under some of its plans, PostgreSQL
interleaves them with the select list, so that later rows see the new value. That follows from its order of rows, which no distributed plan has.

**Test.** 14 of the 19 cases of `SettingOrderTest` fail with only the first fix.
