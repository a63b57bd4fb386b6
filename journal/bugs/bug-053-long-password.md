# Bug 53: long passwords stalled a coordinator

**Found by** the isolation tester (a model).

**Symptom.** 16 web logins without an account delayed `SELECT 1` by 54 s.

**Cause.** SASLprep takes quadratic time on combining marks, and passwords had no length limit.

**Fix.** A password has at most 1,024 characters. A longer one matches nothing on the web port, and gives 54000 in SQL.
The unused name in a SCRAM message is replaced before parsing.

**Test.** `ClientLimitTest.limitsTheLengthOfAPassword` fails without the fix. In the script the slowest reply now takes
0.2 s.
