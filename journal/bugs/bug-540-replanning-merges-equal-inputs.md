# Bug 540: a revised plan took two equal inputs for three

**Found by** a tester of the fix of bug 490 (a model).

**Symptom.** Under `materialize_all` and forced replanning, `SELECT count(price) FROM items, sizes s1, sizes s2, sizes s3` gave 90000, not 270000.

**Cause.** Scans of one table that read no column are equal, and `JoinedInputs` held a set of them.

**Fix.** It holds a multiset.

**Test.** `JoinedInputsTest.countsEqualInputsWithoutColumns`, which fails without the fix. The script passes.
