# Bug 3800: the error for a truncated gzip file named no cause

**Found by** an independent tester (a model).

**Symptom.** `trivet load` refused the file with "cannot read the file: null".

**Cause.** The JDK's `EOFException` for an incomplete header has no message.

**Fix.** The error then says that the file is truncated. A later cut gives, as before, the last line that was read.

**Test.** `InputFilesTest.namesTheTruncationOfAGzipHeader` fails without the fix.
