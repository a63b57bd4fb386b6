# Bug 2241: `sum` and `avg` of an unconstrained `numeric` overflowed at 38 digits

**Found by.** Independent testers, which are models.

**Symptom.** `avg(ratio * ratio)` of 1,000 values near 0.25 failed with 22003.

**Cause.** `CallSplitting` summed values of several scales in a DECIMAL of 38 digits, however wide they were.

**Fix.** Values of over 24 digits are summed into a NUMERIC, as `avg` already did. The accumulator still reads the fixed-point values.

**Test.** `value_limits.sql`, whose expected output is that of PostgreSQL 15.

**Cost.** The partial sums of such a call travel as NUMERIC values.
