# Bug 804: a file that was truncated in its last field loaded without a notice

**Cause.** The end of the file terminates a record, as RFC 4180 allows. So many valid files end like that, and a refusal would be wrong.

**Fix.** A notice names the file and the line. `CsvRecordReader` tracks the last decoded character, so gzip and UTF-16
need no rule of their own.

**Limit.** An uncompressed file that is truncated exactly after a line is a valid, shorter file.

**Test.** `ForeignInputTest.reportsLastLineWithoutTerminator` and `reportsTruncationOfASplitFileOnce`.
