# Bug 140: a subquery in a row comparison had the wrong guard

**Found by** the SQL tester (a model).

**Symptom.** `(year, (SELECT month ...)) BETWEEN (2023, 6) AND (2024, 6)` omitted the rows of 2024.

**Cause.** A row comparison is a `CASE`, and a subquery in a branch is joined only for the rows that take it. `BETWEEN` puts one
subquery into two such branches, and the second reused the first one's column.

**Fix.** Before `PlanBuilder` enters an operand, it joins what that shares with later operands, under the guard that they have
in common. `RepeatedOperands` finds the whole repeated operand, so a `CASE` inside it still guards.

Rejected: a second join for the second occurrence, which evaluates a non-repeatable subquery twice.

**Cost.** A field's subquery in a row `BETWEEN` runs also for rows that an earlier field decides, and can raise its error there.

**Test.** The first part of `subquery_operands.sql`. The script passes.
