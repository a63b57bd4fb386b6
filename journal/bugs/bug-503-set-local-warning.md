# Bug 503: `SET LOCAL` outside a block gave no warning

**Found by** the clients tester (a model).

**Symptom.** In autocommit, a label from `SET LOCAL` silently had no effect, so a retry stored its rows again.

**Cause.** PostgreSQL's warning 25P01 was missing, also for `SET TRANSACTION`.

**Fix.** Both warn, unless they are in a block or among several statements of a Query message.

**Test.** `SessionTest.warnsOfLocalSettingOutsideABlock` fails without the fix.
