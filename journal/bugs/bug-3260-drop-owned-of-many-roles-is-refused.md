# Bug 3260: `DROP OWNED` of many roles was refused

**Found by** an independent tester (a model). The fix of [bug 3130](bug-3130-repeated-changes-of-one-object.md) caused it, and no release has it.

**Symptom.** `DROP OWNED` of 60 roles with grants on 300 tables gave 54000, as did 30 `REVOKE ... ON ALL TABLES` in one transaction.

**Cause.** `EntryCost` added up the copies of all objects, and counted removals.

**Fix.** Each object has its own count, and `DROP`, `REVOKE` and changes of owner are not counted. A `DROP OWNED` copies each object once for all its roles.

**Test.** `EntryCostTest.grantsAndRevocationsOfManyRolesOnManyTablesAreAdmitted`.

**Cost.** Removals, and the edits of different objects together, have no bound on their time. [Bug 3130](bug-3130-repeated-changes-of-one-object.md) lists those of which a series takes quadratic time.
