# Bug 141: array elements lost Unicode spaces

**Found by** the SQL tester (a model).

**Symptom.** `name = ANY($1)` with a name that ends in U+3000 deleted the row without that space, and `unnest` stored
the shortened name.

**Cause.** `String.strip` removes more than the six ASCII characters that PostgreSQL does, and drivers quote only for
those.

**Fix.** `ArrayLiteralParser` strips only these, and reads escapes outside quotes. The parsers of numbers, booleans,
dates and intervals had the same call, which only accepted invalid text. Of 34 such inputs compared with PostgreSQL 15,
two differ: bounds and nested arrays give 0A000.

**Test.** `PreparedStatementTest.stripsOnlyUnescapedAsciiWhitespaceFromAnElement` fails without the fix. The script
passes.
