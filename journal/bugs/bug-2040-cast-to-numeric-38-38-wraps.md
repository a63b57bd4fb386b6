# Bug 2040: a cast of an integer to `numeric(38,38)` wrapped

**Found by.** Independent testers, which are models.

**Symptom.** `1::numeric(38,38)` returned garbage, which `INSERT` and `ALTER COLUMN TYPE` stored. PostgreSQL raises 22003.

**Cause.** `CastCompiler` multiplied by the constant 10^38. That has 39 digits and so is a NUMERIC, whose bytes the kernel read as a
DECIMAL.

**Fix.** A shift of 38 digits takes the general conversion, which checks the range. No other kernel builds such a factor.

**Test.** `value_limits.sql`, whose expected output is that of PostgreSQL 15.

**Cost.** None for other casts.
