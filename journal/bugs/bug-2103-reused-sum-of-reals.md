# Bug 2103: a reused `sum(real)` stopped growing

**Found by.** Independent testers, which are models.

**Symptom.** A total of 134,217,728 got 300 loads of 7.5, and the cached query still returned the first total.

**Cause.** `Decomposer` gave a partial sum the type of the result, so each merge of the state rounded it to 24 bits. The partial sums of
tasks were rounded too.

**Fix.** A partial sum of reals is a `double precision`, and only the last step rounds. `avg` and the variances already read doubles.

**Test.** `DerivedPlanTest.sumOfRealsIsRoundedOnce`.

**Cost.** A stored or sent partial sum of reals has up to 8 bytes, not 4.
