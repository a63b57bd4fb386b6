# Bug 2247: valid statements failed because an intermediate value overflowed (partly open)

**Found by.** Independent testers, which are models.

**Symptom.** Three statements failed with 22003 or 22008: `generate_series` over most of `bigint`, a `RANGE` frame near the largest `double
precision`, and a comparison of a timestamp with a date after the year 294246.

**Cause.** The series multiplied its index by the step in a `bigint`. `RangeBound` used the checked `+`. `ComparisonResolver` casts the
date.

**Fix.** A series whose span exceeds a `bigint` multiplies in `numeric`, and a floating-point bound may become infinite. **The comparison is
open.** Page skipping, join keys and range indexes all recognize the plain cast, so a `CASE` around it would slow ordinary queries. It needs
a saturating cast that those know.

**Test.** `value_limits.sql`, whose expected output is that of PostgreSQL 15. `DocumentedDifferenceTest.dateBeyondAllTimestampsIsCompared`
is an expected failure.

**Cost.** None.
