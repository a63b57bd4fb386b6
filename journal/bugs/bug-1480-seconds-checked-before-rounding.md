# Bug 1480: `make_timestamp` checked its seconds before rounding them

**Symptom.** `make_timestamp(2024, 3, 10, 2, 30, -5e-20)` failed with SQLSTATE 22008, as did `make_timestamptz`. PostgreSQL 15
returns 02:30:00. The `expressions` generator found it at seed 193011913.

**Cause.** PostgreSQL rounds the seconds to microseconds, and then requires 0 to 60. These two functions compared the
unrounded value, in a check of their own. `make_time` had the right one.

**Fix.** All three use the check of `make_time`.

**Test.** `time_of_day.sql`.
