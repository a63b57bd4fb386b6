# Bug 711: the retry lost a subquery's computed key

**Found by** the SQL tester (a model).

**Symptom.** After any error of a value, a subquery correlated by `p.id = r.id - 1` over 300,000 rows ran into its timeout.

**Cause.** `DomainPushDown` moved every conjunct that can fail into a `CASE`, so the join had no key.

**Fix.** A copy of the key stays outside the `CASE` (`SpeculativeKeys`). If that copy fails on any row, the statement runs again
without it, so the copy neither adds nor hides an error of the key.

**Cost.** If such a key does fail on some row, the statement runs once more, and then still compares all pairs.

**Test.** `FailingJoinKeyTest.subqueryKeepsItsComputedKey`.

**Later.** `SpeculativeKeys` was replaced by [errors as values](../errors-as-values.md). A key that fails remains a hash key:
`FailingJoinKeyTest.subqueryWhoseKeyFailsDoesNotCompareAllPairs`.
