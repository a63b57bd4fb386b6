# Bug 2083: the greedy join order lost a computed key

**Found by** an independent tester (a model), as the remainder of [bug 1440](bug-1440-join-order-loses-its-key.md).

**Symptom.** In a star of 12 or 13 inputs, `a.id * 7 + 2 = b.id * 7 + s.r` was no join key, and the join compared 7 billion pairs of rows.

**Cause.** `GreedyJoinOrder` scores one join at a time. The join that loses the key, of `a` and `s`, is cheap; the cost comes later.

**Fix.** If the order has a join that lost its only key, the inputs are ordered again, and joins that mix that key's operands come last.
The order with the smaller largest join wins, where a join without its key counts with all its pairs.

**Cost.** One more greedy order for such graphs. The plans of others are unchanged.

**Test.** `StrategyTest.keepsSuchAKeyInAGraphThatIsOrderedGreedily`. The script passes.
