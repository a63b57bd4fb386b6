# Bug 323: `CREATE TABLE AS` took another scale from a constant branch

**Found by** the differential tester, from seeds 71017600, 71032325, 71044099 and 75012687.

**Symptom.** A column defined by a `CASE` or `coalesce` whose choice is constant had another precision and scale than in PostgreSQL,
so later inserts were rounded differently. So did a scalar subquery of a cast. The statement's own rows are right.

**Cause.** PostgreSQL takes the type from its plan, after constant folding. `DeclaredTypes` imitated that by the identity of nodes, which
joining a subquery or grouping rebuilds. It also folded stable functions, unmerged subqueries and `WITH NO DATA`, which PostgreSQL does not.

**Fix.** A statement with a conditional is bound a second time, only for its types. That binding marks branches and stable values
with nodes (`FoldingMarkers`). `FoldingBarriers` names the columns of the subqueries that PostgreSQL does not merge.
That alone lost the scale of `SELECT * FROM (... LIMIT 1)`, which 259d100 kept. PostgreSQL removes a scan that only repeats all
columns of its subquery's plan, so such a subquery is no barrier.

**Cost.** That second binding.

**A documented difference.** If the statement also filters or sorts such a subquery, PostgreSQL's type depends on whether its plan needs a further step. With
`SELECT * FROM (SELECT k, CASE WHEN true THEN d ELSE 1 END v, d FROM h GROUP BY k, d) s ORDER BY k`, PostgreSQL 15 made `v` a `numeric`
under a hash aggregate, and a `numeric(5,2)` with `enable_hashagg = off`. Trivet takes the type without modifiers there, which rounds nothing.
In 273 combinations of a subquery and an enclosing query, only those differed, and the created rows never did. A later insert
can keep digits or characters that PostgreSQL rounds or refuses.

**Test.** `folded_types.sql`. `ConstantBranchScaleTest` asserts that difference. Before this fix, 126 of 700 generated
definitions had another type than in PostgreSQL. After it, none of 700 others had.
