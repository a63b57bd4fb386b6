# Bug 453: the epoch of an interval had other last digits

**Found by** the differential tester, from seed 84012559.

**Symptom.** `date_part('epoch', ...)` of an interval with a fraction of a second gave 125280.05, and 125280.04999999981 in PostgreSQL.

**Cause.** Trivet rounded the exact value once. PostgreSQL adds the time, years, months and days in floating point.

**Fix.** The same additions.

**Test.** `interval_epoch.sql`, which is that seed's case.
