# Bug 472: `current_setting` after `set_config` gave the old value

**Found by** the clients tester (a model), as a lead.

**Symptom.** In one select list, PostgreSQL gives the new value.

**Cause.** Assignments are applied after the query has run.

**Fix.** `current_setting` first looks for an assignment earlier in the statement.

**Test.** `SessionTest.readsASettingThatAnEarlierItemAssigns` fails without the fix.

**Open.** A grouped query, and a subquery's view or aggregate, read the old value ([bug 550](bug-550-aggregate-after-set-config.md)).
`OpenBugsTest` shows the first.
