# Bug 2530: the byte-order mark of a second file became part of a value

**Found by.** A model, while it fixed bug 2168.

**Symptom.** With `--no-header`, the first value of each later file in a concatenation kept U+FEFF, and its quotes.

**Cause.** Only the start of the input was checked for a mark.

**Fix.** `CsvFile` refuses a row that starts with an unquoted mark. Dropping it would change a value that really starts with that
character. The restore of a `COPY` export is exempt.

**Test.** `ConcatenatedInputTest.refusesByteOrderMarkOfAnotherFileButLoadsAQuotedOne`.

**Cost.** One comparison for each row.
