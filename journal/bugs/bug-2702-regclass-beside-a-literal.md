# Bug 2702: a `regclass` beside a literal gave wrong values

**Found by** an independent tester (a model).

**Symptom.** `coalesce(to_regclass('t'), 0)` had the text of the OID. `oid::regclass IN ('public.t', 'u')` lost the row of `t`.
`'int'::regtype` was NULL, which [bug 2601](bug-2601-failed-name-lookup-gives-null.md) covers.

**Cause.** A conditional was an object identifier only if all its branches were. A cast from an OID was a plain text.

**Fix.** An integer constant takes the type of the other branches. `ObjectIdentifiers` records a cast from an OID, and gives a literal or an
identifier that is compared with it the same spelling. [Bug 3501](bug-3501-regclass-beside-an-unknown-name.md) covers a literal that names no relation.

**Test.** `object_identifiers.txt`, which also runs in PostgreSQL.

**Cost.** Each literal beside such a `regtype` or `regnamespace` is a lookup, which counts toward the limit of 256 tables.
