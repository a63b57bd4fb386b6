# Bug 2602: a recursive query had no CPU time in the history

**Found by.** Independent testers, which are models.

**Symptom.** After the fix of [bug 2260](bug-2260-profile-has-only-the-last-plan.md), `cpu_seconds` was still 0.

**Cause.** Each iteration had a `QueryProgress` of its own.

**Fix.** The iterations use the statement's.

**Test.** `HistoryFiguresTest.recursionHasTheCostOfItsIterations`.

**Cost.** `progress` is that of the running iteration.
