# Bug 13: `--no-header` guessed the delimiter

**Found by** the clients tester (a model).

**Symptom.** `Apple;1,50` became `('Apple;1', 50.00)`.

**Cause.** `HeaderFinder.findDelimiter` took the first delimiter that fitted any row.

**Fix.** A delimiter must give all sampled rows the table's column count. If two do, the file needs `--delimiter`.

**Test.** `AmbiguousTextTest`. It fails without the fix, and the reproduction script passes with it.
