# Bug 2244: casts to `"char"`, `name` and `oid` changed no value

**Found by.** Independent testers, which are models.

**Symptom.** `'abc'::"char"` was `abc`, a name kept over 63 bytes, and `(-1)::oid` was -1.

**Cause.** `TypeNames` mapped the types to `text` and `bigint`, for catalog queries.

**Fix.** Each cast applies PostgreSQL's conversion. A cast of another type than text or an integer to `"char"`, and a column of one of these types, give 0A000, because
nothing would restrict a column's values. The manual never listed the types.

**Test.** `value_limits.sql`, whose expected output is that of PostgreSQL 15. Also `DocumentedDifferenceTest.systemTypesAreOnlyForCasts`.

**Cost.** One call for each such cast.
