# Bug 2510: three rare values differed from PostgreSQL

**Found by.** Independent testers, which are models.

**Symptom.** `'marc 29, 2023'` was a date, `'1.5 us'::interval` was 2 microseconds, and `avg` of negative zeros was negative.

**Cause.** Any prefix of a month's name matched. Every interval field rounded half to even, which PostgreSQL does only for `hh:mm:ss`. The
average divided the sum, which is rightly a negative zero.

**Fix.** A month has three letters, its whole name, or `sept`. Other interval fields round half toward zero. The average adds zero to its
sum.

**Test.** `value_limits.sql`, whose expected output is that of PostgreSQL 15.

**Cost.** One addition for each group of a floating-point `avg`.
