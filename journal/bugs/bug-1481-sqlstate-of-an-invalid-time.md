# Bug 1481: an invalid `time` text had another SQLSTATE than in PostgreSQL

**Found by.** Independent testers, which are models.

**Symptom.** A cast of `-30 days +04:05:06.7` to `time` failed with 22007, not 22009. The `expressions` generator found it at seed
194007221.

**Cause.** PostgreSQL reads a leading signed number as a zone, and checks its range before it misses the other fields.

**Fix.** `DateTimeParser` does so too, for all date and time types, when no layout matches.

**Test.** `value_limits.sql`, whose expected output is that of PostgreSQL 15.

**Cost.** None.
