# Bug 143: a parameter silently took one of two inferred types

**Found by** the SQL tester (a model).

**Symptom.** `VALUES ($1, $1)` into a date and a timestamp stored midnight. `$1 BETWEEN` a timestamp and a date lost its
time of day.

**Cause.** `Parameters` overwrote an inferred type, and assignments converted each value before they bound the next.

**Fix.** A second type gives 42P08, unless both read the text alike. `INSERT` and `UPDATE` bind a whole row first: the
check alone left their cases wrong. `BETWEEN` keeps the type of its first comparison. Of 53 statements compared with
PostgreSQL 15, five differ, and PostgreSQL refuses all five: three give another error, and two succeed without changing
a value.

**Test.** `PreparedStatementTest.refusesAParameterWithTwoInferredTypes` and
`takesAParameterTypeFromTheFirstBoundOfBetween` fail without the fix. The script passes.
