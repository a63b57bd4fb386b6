# Bug 320: the comparisons inside `BETWEEN` and `IN` missed grouping keys

**Found by** a tester (a model), as a lead.

**Symptom.** `q BETWEEN $1 AND 2` under `ROLLUP (q >= $1, q <= 2)` gave 42803. With `q` as a further key, the subtotal had a value where
PostgreSQL has NULL. So did `IN` and the equality of rows, and without parameters `NOT BETWEEN` under `q < 1` and `NOT IN` under `q <> 1`.

**Cause.** A key with parameters was matched only to nodes of the syntax, and these comparisons have none. The negated forms were bound
as `NOT`, where PostgreSQL uses the opposite operators.

**Fix.** Each such comparison is matched by the parameters of its operands. In a block with several sets, the forms get PostgreSQL's tree.

**Not a bug.** `NOT q > 1` under `ROLLUP (q > 1)` is NULL in Trivet's total row, with or without a parameter. PostgreSQL 15 returns
true there, although it returns NULL for `q > 1` in the same row. The negation of NULL is NULL, so Trivet keeps its answer.
PostgreSQL also matches `q >= $2` to the key `q >= $1` if their values happen to be equal, which Trivet does not.

**Test.** The last part of `grouping_matches.sql`, which fails without the fix.
