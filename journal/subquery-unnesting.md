# Subqueries become joins in the binder

## Problem

A distributed executor cannot run a subquery once per outer row: each run would be a round of
messages to every node. Every subquery must become joins, and hash joins wherever the query has an
equality. The executor's joins are two-valued, while `IN` and `ANY` are three-valued.

## Options

| Question | Chosen | Not chosen |
|---|---|---|
| Where | While the enclosing block is bound, so no later pass sees a correlated plan | An apply operator that the optimizer removes: every rule would have to handle it |
| Correlation | Pull predicates up where that is valid, and otherwise join the distinct outer values into the subquery | Only the general method: it evaluates the outer plan twice even for a plain `EXISTS` |
| `NOT IN` | An anti join, and `count(*)` and `count(value)` of a second copy of the subquery | A null-aware anti join: every node would need to learn of one NULL on one node, in the join itself and in its spill path |
| `> ALL`, `< ANY` | `min`, `max` and the two counts, in one aggregate | A nested loop |
| `(a, b) NOT IN` | Each inner row is hashed once per subset of its columns set to NULL; only inner rows that hold a NULL take a nested loop | A nested loop over both inputs |

The second copy is dropped when the snapshot's column domains show that neither side has a NULL.
These choices were made by reasoning about plan shapes and were not timed against the alternatives.

## Details that decide correctness

- **The count bug.** Grouping by the correlation key loses the empty groups, where `count` is 0 and
  not NULL. The subquery's select list is evaluated above the outer join, on `coalesce(count, 0)`.
- **CASE.** A join evaluates its right side for all rows, which raises errors in branches that no
  row takes. The condition under which a branch is reached becomes part of the SINGLE join's
  condition, so two rows are an error only where the value is needed. If anything else in the
  subquery can fail, see the next point.
- **Errors on rows that nothing needs.** Evaluating a subquery against the outer values of just the
  rows that need it copies the outer plan. At first that was done for every CASE branch that can
  fail, up to 100 operators, and never for a plain correlated subquery, where any integer `+` would
  have cost a second scan. Both gaps raised errors that PostgreSQL does not. Now every statement runs
  without these guards, and runs again with all of them after an error of class 21 or 22. A result
  is complete before its first row is sent, so the client sees only the second run. The cost is that
  a real error in such a statement takes two runs to report. A volatile condition is stored in a
  column first, so that the guard and the CASE agree.
- **Copies must agree.** A plan with LIMIT, a window, `random()` or a floating-point sum can return
  other rows the second time, so it is marked as shared before it is copied.
- **Empty grouping sets** need a row on empty input. A seed row of NULLs is added below the
  aggregate, and `count(*)` counts a constant that the seed row lacks. That keeps one partitioned
  aggregate; a FULL join with the set numbers would have sent every group to a few nodes.

## Measured, and wrong guesses

A throwaway generator produced 1,979 queries with subqueries nested up to three levels, correlated
through joins, set operations, windows, LIMIT and ROLLUP; 874 returned rows. Compared with
PostgreSQL 15 on three workers, none gave a wrong answer. Six were refused by the limit of 5,000
copied operators: each nullable `NOT IN` and each domain doubles the plan below it.

- PostgreSQL itself raises the error for `EXISTS (... u.k = t.k AND 100 / u.v > 5)` when it chooses
  a semi join, so that case cannot be in the files that it checks.
- Copying a CTE's plan for every use seemed cheap, but a chain of 70 CTEs, each used once, copied
  a quadratic number of operators and hit that limit. The first use now takes the original.
- The binder bounded the expressions that it inlined itself, which was not enough: 60 nested
  `SELECT a + a - a AS a` under a filter made predicate pushdown run for minutes. The bound moved
  into `Expressions.substitute`, which every pass uses, and that query is refused in 0.25 s.
