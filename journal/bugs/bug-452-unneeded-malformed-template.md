# Bug 452: an unneeded value raised the error of its template

**Found by** the differential tester, from seed 83049863.

**Symptom.** `lead(1, 0, to_number(n::text, 'FM9G999D9EEEE'))` gave 42601, although no row takes the default. PostgreSQL answers.

**Cause.** Only data exceptions were retried and carried as values, and a malformed template is a syntax error.

**Fix.** A running plan's 42601 counts as one.

**Test.** The last query of `deferred_errors.sql`, which fails without the fix.
