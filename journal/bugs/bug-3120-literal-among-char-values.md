# Bug 3120: a literal beside a `"char"` or a `regclass` stayed a text

**Found by** an independent tester (a model), as a gap in the fix of [bug 2701](bug-2701-char-to-integer.md).

**Symptom.** `coalesce(x::"char", '9')::int` was 7 or 9, and not 55 or 57. So was the cast of a `CASE`, `greatest`, `UNION`, `VALUES` or `ARRAY` with such a literal.
`x::"char" = '7z'` was false, `'7'::"char"::bigint` was 7, and `coalesce(oid::regclass, 'public.t')` kept the literal's spelling.

**Cause.** The binder records these types beside their values. A literal had no record, so the common value lost its own.

**Fix.** `ObjectIdentifiers.convertLiterals` parses untyped literals as the type of the other alternatives, before the common type is chosen.
A cast of `"char"` to a type other than `integer` or a string gives 42846.

**Test.** `object_identifiers.txt`, which also runs in PostgreSQL.

**Cost.** None for a statement without these types. The catalog's columns, such as `relkind`, and parameters are still `text`.
