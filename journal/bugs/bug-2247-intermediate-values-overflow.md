# Bug 2247: valid statements failed because an intermediate value overflowed

**Found by.** Independent testers, which are models.

**Symptom.** Three statements failed with 22003 or 22008: `generate_series` over most of `bigint`, a `RANGE` frame near the largest `double
precision`, and a comparison of a timestamp with a date after the year 294246.

**Cause.** The series multiplied its index by the step in a `bigint`. `RangeBound` used the checked `+`. `ComparisonResolver` cast the
date.

**Fix.** A series whose span exceeds a `bigint` multiplies in `numeric`, and a floating-point bound may become infinite. A comparison converts its
date with `SaturatingDateCasts`, which gives such a date the first value after the last timestamp. The rewrite to a comparison of dates, and the estimator,
treat that call like the cast.

**Test.** `value_limits.sql`, whose expected output is that of PostgreSQL 15, and `DocumentedDifferenceTest.dateBeyondAllTimestampsIsCompared`.

**Cost.** `EXPLAIN` shows `saturate_to_timestamp(d)` in place of the cast. Its kernel is one pass, and was not timed.
