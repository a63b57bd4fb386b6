# Bug 504: the retry of a labeled batch took quadratic time

**Found by** the clients tester (a model).

**Symptom.** Each skipped `INSERT` of `executemany` took longer than the one before.

**Cause.** Each staged a change, and every statement's snapshot applies all staged changes.

**Fix.** A transaction stages that change once for each label.

**Test.** `LoadLabelTest.skippedLoadCostsNoMoreAfterManyOthers` fails without the fix.
