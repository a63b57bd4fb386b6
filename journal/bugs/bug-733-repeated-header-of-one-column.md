# Bug 733: a repeated header of one column was loaded

**Found by** the clients tester (a model). 259d100 has it too.

**Symptom.** Two concatenated files of one text column gave an extra row.

**Cause.** Such files had no `ReportRowGuard`, because its search for totals would refuse the rows 1, 2 and 3.

**Fix.** They are spared only that search.

**Test.** `AmbiguousValueTest.refusesARepeatedHeaderOfOneColumn` fails without the fix. The tester's script passes.
