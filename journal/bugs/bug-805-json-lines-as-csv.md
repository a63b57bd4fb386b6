# Bug 805: JSON Lines loaded as a CSV file of one column

**Cause.** Whatever was not Parquet was delimited text, and any text is valid with one column. With `--no-header`, JSON was
also split at its commas into a table of text columns.

**Fix.** `ForeignFormats` checks the first decompressed and decoded characters of every text file for JSON, XML, HTML and
some binary formats. `--delimiter` disables the check, so that lines of JSON can still be loaded into a text column.
A format that it does not know usually fails the [check of the header](bug-086-loader-files.md).

**Test.** `ForeignInputTest.refusesTextOfAnotherFormat`.
