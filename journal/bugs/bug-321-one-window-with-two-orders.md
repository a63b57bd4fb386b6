# Bug 321: two calls of one window saw different orders of ties

**Found by** a tester (a model), as a lead.

**Symptom.** Over a sorted subquery with ties, and beside a second window, `row_number() OVER w` did not give a row's position in
`string_agg(...) OVER w`.

**Cause.** The fix of bug 26 put the two calls in separate operators, each with its own sort.

**Fix.** The order-sensitive calls of one window share an operator.

**Not a bug.** In PostgreSQL, the sort for one window also decides the ties of the next, by an order of evaluation that SQL leaves
open. In Trivet each window's ties follow the subquery.

**Test.** The last query of `sorted_peers.sql`, which fails without the fix.
