# Bug 710: the retry lost a key that each arm of an `OR` has

**Found by** the SQL tester (a model).

**Symptom.** After any error of a value, a join of 300,000 rows on `(a.k = b.k AND ...) OR (a.k = b.k AND ...)` ran into its timeout,
if an arm had arithmetic. 259d100 does the same.

**Cause.** `ErrorDeferral` moved the whole `OR` above the join, before the optimizer could take the key out of it.

**Fix.** The terms that all arms have, and that cannot fail, also stay at the join. The same holds in a guarded subquery.

**Cost.** None.

**Test.** `FailingJoinKeyTest.joinKeepsTheKeyThatAllArmsOfAnOrHave`.
