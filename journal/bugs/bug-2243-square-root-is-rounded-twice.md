# Bug 2243: `sqrt(numeric)` had a wrong last digit just below a midpoint

**Found by.** Independent testers, which are models.

**Symptom.** `sqrt(0.99999999999999999999)` was 1.

**Cause.** The guard digits were rounded to nearest, and then the result.

**Fix.** The guard digits are truncated. The other functions have no exact midpoints, and PostgreSQL does not round them correctly either.

**Test.** `value_limits.sql`, whose expected output is that of PostgreSQL 15.

**Cost.** None.
