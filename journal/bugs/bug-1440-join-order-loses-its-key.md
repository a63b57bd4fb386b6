# Bug 1440: the join search skipped the only order that has a key

**Symptom.** In a [fault check](../fault-check.md), a self-join that took up to 7 s ran into its timeout of 150 s. The result
cache's incremental plan had made one side small, and was predicted to take 1,251 s. Meanwhile other statements took up to 30 s, probably because its
loops occupied the workers. It needs neither a fault nor the cache:

    SELECT count(*) FROM small a, big b, seven s WHERE a.id * 7 + 2 = b.id * 7 + s.r

**Cause.** The equality is a key only if `big` and `seven` are joined first. The greedy order goes by row counts, so it joined
`small` and `seven`, and then compared every pair of rows with `big`. The exhaustive search skips each set that has over four times the
rows of the greedy order's largest one, and so never priced the other order.

**Fix.** For that bound, a join that has no key, but evaluates an equality that another order could use as one, counts with the
product of its inputs' rows. Other graphs keep their bound. A graph that gets only the greedy order (over 12 inputs or 12,000 pairs)
can still lose such a key.

**Test.** `StrategyTest.keepsAKeyWhoseOperandReadsTwoTables` fails under all five strategies without the fix.
