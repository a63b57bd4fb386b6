# Bug 22: a view stored `$1`

**Found by** the clients tester (a model).

**Symptom.** `CREATE VIEW` with a bound value succeeded. Later statements substituted their own parameter, and read or
deleted other rows.

**Cause.** A view's text was bound with the parameters of whichever statement created or read it.

**Fix.** It is bound without parameters in both cases, which gives 42P02. Such a view from an earlier release must be
replaced.

**Test.** `PreparedStatementTest.refusesAParameterThatItCannotKeep` fails without the fix. The script passes.
