# Bug 322: a tiny `numeric` became the `real` zero

**Found by** the differential tester, from seed 71010969.

**Symptom.** `(n * 1e-50)::real` gave 0, where PostgreSQL raises 22003.

**Cause.** The cast checked only for overflow.

**Fix.** It also refuses a nonzero value that rounds to zero.

**Test.** `RealUnderflowTest`, which fails without the fix.
