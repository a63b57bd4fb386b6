# Bug 2701: a cast of `"char"` to an integer parsed its text

**Found by** an independent tester (a model).

**Symptom.** `55::"char"::int` was 7, and not 55. In ded4da57 this round trip held, because neither cast changed the value.

**Cause.** The fix of bug 2604 converted only from an integer. A `"char"` is a text here, so the reverse cast was that of a text.

**Fix.** `ObjectIdentifiers` records the result of a cast to `"char"`, also through subqueries, and a cast to `integer` gives its code.

**Test.** `object_identifiers.txt`, which also runs in PostgreSQL.

**Cost.** None.
