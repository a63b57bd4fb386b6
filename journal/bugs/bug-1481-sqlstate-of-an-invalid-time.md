# Bug 1481: an invalid `time` text has another SQLSTATE than in PostgreSQL (open)

**Symptom.** A cast of the text `-30 days +04:05:06.7` to `time` fails with 22007. PostgreSQL 15 fails with 22009, "time
zone displacement out of range". The `expressions` generator found it at seed 194007221.

**Cause.** Not investigated. PostgreSQL's message suggests that it reads the leading `-30` as a zone offset.

It is not fixed, and has no test. Both databases refuse the value.
