# Bug 2600: a `regclass` still had the text of its OID after some constructs

**Found by.** Independent testers, which are models.

**Symptom.** After the fix of [bug 2022](bug-2022-regclass-prints-its-oid.md), a recursive CTE, a window, `unnest`, `FULL JOIN USING` and
`greatest` gave the number. That fix also made the union of an `oid` and a `regclass` print names.

**Cause.** Those binders recorded no copy, and any one branch decided the type.

**Fix.** They record it. A conditional, a union or a list of rows is an object identifier only if all its branches that are not NULL are.

**Test.** `object_identifiers.txt`.

**Cost.** None.
