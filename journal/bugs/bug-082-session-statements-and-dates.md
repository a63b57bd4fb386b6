# Bug 82: wrong errors for session statements and BC dates

**Found by** the SQL and clients testers (models).

**Symptom.** `MOVE ABSOLUTE` and `SET TIME ZONE INTERVAL` gave 42601, and pgjdbc's BC dates 22007.

**Cause.** `UnsupportedSyntax` lacked the two forms. pgjdbc writes the era of a date before its offset.

**Fix.** The two forms give 0A000, and the era may precede the offset.

**Test.** `PreparedStatementTest.namesUnsupportedSessionStatements` and `readsTheDriversDatesBeforeTheCommonEra` fail
without the fix.
