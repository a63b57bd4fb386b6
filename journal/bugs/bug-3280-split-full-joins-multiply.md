# Bug 3280: a chain of `FULL JOIN`s was 100 times slower after an error

**Found by** an independent tester (a model). bf534ba9 caused it, and no release has it.

**Symptom.** Eight uses of a view that casts only the numeric rows of a text column were joined with `FULL JOIN`. On 200,000 rows the query
exceeded a timeout of 60 s, where it had taken 0.6 s.

**Cause.** The plan after an error split each `FULL JOIN` above a fallible expression into two joins, even if its inputs dropped their failed rows.
Each split doubled both inputs, so nested splits used up the limit on copies. The later joins then compared all pairs.

**Fix.** The split is removed. The limit on copies of [bug 945](bug-945-size-of-the-plan-after-an-error.md) stays.

**Test.** `UnneededErrorTest.planAfterAnErrorKeepsEachFullJoin`.

**Cost.** [Bug 114](bug-114-errors-of-window-arguments-and-join-keys.md) is open again for `FULL JOIN`, as in the releases. It is the lesser bug:
its error is immediate, and `CASE` avoids it.
