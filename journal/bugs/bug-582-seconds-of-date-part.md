# Bug 582: `date_part` rounded seconds otherwise than PostgreSQL

**Found by** a tester of the fix of bug 453 (a model).

**Symptom.** 1.118 s gave 1.118, where PostgreSQL gives 1.1179999999999999.

**Cause.** PostgreSQL adds the rounded fraction to the whole seconds.

**Fix.** So does Trivet, for seconds and milliseconds.

**Test.** The second query of `interval_epoch.sql` fails without the fix.
