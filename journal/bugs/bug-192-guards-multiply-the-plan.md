# Bug 192: the guards of operands multiplied the plan

**Found by** a tester of the fixes of bugs 72 and 114 (a model).

**Symptom.** In the retry after an error, six ORed `IN` subqueries or nine `LEFT JOIN`s on computed keys gave 54001.

**Cause.** The guard of a join key copies the join's other input, with the guards of all earlier joins.

**Fix.** Such a guard copies only a plan of up to 100 operators. If the statement is still too large, it is bound without the guards of
join keys, `OR` and `AND`, which 259d100 did not have either.

**Cost.** If such a plan fails, one with all guards runs (bug 72). Where that is too large, those operands can again raise errors on
rows that the result does not need.

**Test.** The last two queries of `subquery_operands.sql`, which are the script's. Both give 54001 with cf99ebd4 reverted. They replace
two queries that passed without the fix. The script passes.
