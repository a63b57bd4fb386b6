# Bug 270: a join in a subquery lost a sorted view's order

**Found by** the clients tester (a model).

**Symptom.** `DISTINCT ON`, `string_agg` and `row_number() OVER ()` ignored the order if `sorted_view JOIN t` lay in a subquery, so a
`DELETE` that should keep each store's latest row deleted it. `LIMIT` lost the order through a join with a one-row CTE.

**Cause.** The fix of bug 191 dropped the order at the end of the join's block. It also recognized only an aggregate or `VALUES` as a single row.

**Fix.** A relation has two orders: the full one for calls that read all rows, and the one for `LIMIT` and the result. `hasAtMostOneRow`
also knows CTEs, joins, filters and `LIMIT 1`.

**Cost.** Those calls now sort their input.

**Test.** `sorted_joins.sql`, whose ten queries all fail without the fix.
