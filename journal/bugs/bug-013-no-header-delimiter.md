# Bug 13: `--no-header` guessed the delimiter

**Found by** the clients tester (a model).

**Symptom.** `Apple;1,50` became `('Apple;1', 50.00)`.

**Cause.** `HeaderFinder.findDelimiter` took the first delimiter that fitted any row.

**Fix.** A delimiter must give all sampled rows the table's column count. If two do, the file needs
`--delimiter`. A tester then showed that `Apple;x;1,50` still fitted two columns at its comma. So a semicolon, tab or
`|` that divides all rows equally is a second reading too, whatever its field count.

**Test.** `AmbiguousTextTest`. It fails without the fix, and the reproduction script passes with it.
