# Bug 2242: a `time` frame that started over 24 hours away had rows

**Found by.** Independent testers, which are models.

**Symptom.** For the row 00:00, `RANGE BETWEEN '25 hours' FOLLOWING AND '26 hours' FOLLOWING` contained the row 24:00.

**Cause.** `WindowBinder` clamped the offset to one day, which still reaches 24:00.

**Fix.** It clamps to one microsecond more.

**Test.** `value_limits.sql`, whose expected output is that of PostgreSQL 15.

**Cost.** None.
