# Bug 2246: `ntile` skipped tiles after NULL arguments

**Found by.** Independent testers, which are models.

**Symptom.** If the argument was NULL in a partition's first rows, later rows got higher tiles than in PostgreSQL.

**Cause.** `RankingFunction` counted from the partition's start.

**Fix.** It counts from the row that gave the tile count.

**Test.** `value_limits.sql`, whose expected output is that of PostgreSQL 15.

**Cost.** None.
