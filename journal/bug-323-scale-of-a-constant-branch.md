# Bug 323 (partly open): `CREATE TABLE AS` took another scale from a constant branch

**Found by** the differential tester, from seeds 71017600, 71032325, 71044099 and 75012687.

**Symptom.** A column defined by a `CASE` or `coalesce` whose choice is constant had another precision and scale than in PostgreSQL,
so later inserts were rounded differently. So did a scalar subquery of a cast. The statement's own rows are right.

**Cause.** PostgreSQL takes the type from its plan, after constant folding. `DeclaredTypes` imitated that by the identity of nodes, which
joining a subquery or grouping rebuilds. It also folded stable functions, unmerged subqueries and `WITH NO DATA`, which PostgreSQL does not.

**Fix.** A statement with a conditional is bound a second time, only for its types. That binding marks branches and stable values
with nodes (`FoldingMarkers`). `FoldingBarriers` names the columns of the subqueries that PostgreSQL does not merge.

**Cost.** That second binding.

**Open.** Behind a subquery that is not merged, or a `UNION`, PostgreSQL's type depends on its plan, so no rule can match it. With
`SELECT * FROM (SELECT k, CASE WHEN true THEN d ELSE 1 END v, d FROM h GROUP BY k, d) s ORDER BY k`, PostgreSQL 15 made `v` a `numeric`
under a hash aggregate, and a `numeric(5,2)` with `enable_hashagg = off`. Trivet takes the type without modifiers there, which rounds nothing.

**Test.** `folded_types.sql`. `ConstantBranchScaleTest` has the open case as an expected failure. Before this fix, 126 of 700 generated
definitions had another type than in PostgreSQL. After it, none of 700 others had.
