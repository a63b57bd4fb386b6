# Bug 107: a large file with a non-ASCII delimiter was refused

**Found by** the loader tester (a model).

**Symptom.** A range ended inside a quoted field.

**Cause.** The scanner compared one byte with the delimiter.

**Fix.** Such a file is not split, so one thread reads it.

**Test.** `InputFilesTest.loadsLargeFileWithNonAsciiDelimiterAndQuotedLineBreaks`. It fails without the fix, and the
reproduction script passes with it.
