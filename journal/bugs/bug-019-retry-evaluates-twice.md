# Bug 19: the retry after an error computed a CTE again

**Found by** the SQL tester (a model).

**Symptom.** After a division by zero on an unneeded row, 1 of a sample's 50 rows found itself in the sample.

**Cause.** The guarded plan pushes a subquery's domain into everything that can fail, so that an empty domain skips it.
That evaluated an uncorrelated CTE once for each outer value, apart from its other uses.

Reading found the same mistake for the nullable side of a join with a subquery in `ON`, and for an uncorrelated `LIMIT` or
window. And `ErrorDeferral` moved `random() * 100 < 50` above joins, where it sampled the pairs and not the rows.

**Fix.** An uncorrelated, non-repeatable subplan gets a domain of at most one row, so it runs once or never. If that
separates the uses of a CTE, which shows only in the complete plan, the statement is bound again without guards in such
CTEs. A volatile predicate stays where it was written.

Never guarding a shared input would be simpler, but then a failing CTE in an untaken `CASE` branch raises its error.

An uncorrelated aggregate that is written inside a correlated subquery, and is not a CTE, is still computed for each outer
value, as PostgreSQL does. That skips the groups that no row needs.

**Cost.** Such CTEs then ran even where no row needed them, which is bug 193.

**Test.** The third part of `single_evaluation.sql`, and a third of the statements of `NonRepeatableInputTest`. The script
showed the bug at 259d100, and passes now.
