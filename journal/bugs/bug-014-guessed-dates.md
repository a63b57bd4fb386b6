# Bug 14: the loader guessed centuries and field orders

**Found by** the clients tester (a model).

**Symptom.** `15-Mar-45` became 2045, and `Thu 01/02/2024` ignored `--date-order`.

**Cause.** `DateNormalizer` checked one layout, and gave all others to the SQL parser.

**Fix.** Only listed layouts with a full year reach that parser. A weekday is removed first, and must then match the
date. ISO dates keep their fast path.

**Test.** `AmbiguousTextTest`. It fails without the fix, and the reproduction script passes with it.
