# Bug 324: the smallest floats had another text than in PostgreSQL

**Found by** `ScalarDifferentialTest`, with seed 75000000.

**Symptom.** The smallest `real` printed as `1.4e-45`, and in PostgreSQL as `1e-45`.

**Cause.** Java prints at least two digits.

**Fix.** One digit is used if it reads back as the same value.

**Test.** `subnormal_floats.sql`, which fails with the fix reverted.
