# Bug 323 (partly open): `CREATE TABLE AS` took another scale from a constant branch

**Found by** the differential tester, from seeds 71017600, 71032325 and 71044099.

**Symptom.** A column defined by a `CASE` or `coalesce` whose choice is constant had another precision and scale than in PostgreSQL,
so later inserts were rounded differently. The statement's own rows are right.

**Cause.** PostgreSQL takes the type after constant folding, which `DeclaredTypes` imitates.

**Fix.** It now also folds a `coalesce` whose argument is a constant `CASE`.

**Open.** If the chosen branch is a subquery, the column is a plain `numeric`: joining the subquery rebuilds the branch, whose implicit cast
then looks like a written one. And Trivet folds conditions that depend on a setting, such as the time zone or the locale of `to_number` (seed 75012687), which PostgreSQL does not.

**Test.** `folded_types.sql` fails without the fix. `ConstantBranchScaleTest` has the subquery as an expected failure.
