# Bug 121: a power that is almost a power of ten had another scale than in PostgreSQL

**Found by** the differential tester, from seed 61000000.

**Symptom.** `pow(1e40, 0.2)` had 8 fraction digits, and has 9 in PostgreSQL.

**Cause.** PostgreSQL derives the scale from a logarithm of eight digits, and Trivet from a more exact one.

**Fix.** Where the estimate is almost an integer, it is computed with PostgreSQL's roundings.

**Same run.** Its 50,000 expressions gave two more differences, both in errors of operands that a NULL makes unneeded.
They belong to bug 115.

**Test.** The last statement of `number_functions.sql`, which fails without the fix.
