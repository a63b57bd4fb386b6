# Bug 220: `generate_series($1, $2, 0.5)` failed

**Found by** the SQL tester (a model).

**Symptom.** With untyped parameters it gave "cached plan must not change result type".

**Cause.** Two untyped bounds were described as integers whatever the step was, while the execution returned decimals.

**Fix.** They take the step's type. 41 other statements with parameters, each with five kinds of value, showed no such
mismatch.

**Test.** `PreparedStatementTest.infersTheBoundsOfASeriesFromItsStep` fails without the fix.
