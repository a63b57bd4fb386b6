# Bugs 3760 and 3762: a corrected clock makes earlier reads ambiguous (open)

**Found by** an independent tester (a model), in the fix of bug 3620. No release has them.

**Symptom.** `AS OF` a time between a table's two changes gives 55000 until the retention ends, although the answer is certain. The error names a time that reads the same rows.

| Bug | Trigger |
|---|---|
| 3760 | One coordinator of three is 3 to 4.5 s ahead, commits, and is then corrected. |
| 3762 | Clocks are steady at -3, 0 and +3 s. The last one commits and is killed, so its measured lead is discarded. |

**Cause.** Any commit time that is over 0.1 s further ahead than the measured clocks is marked. `PastTables.checkUnambiguous` then refuses every earlier time, however far before.

**Fix.** None was tried. A mark would have to store the largest possible error of its commits, so that earlier times stay readable. The fix of bug 3620 stays, because that bug omitted rows silently.

**Test.** `ClockSkewTest.correctionOfOneClockRefusesNoEarlierRead` is the expected failure. The trigger of 3762 has no test.
