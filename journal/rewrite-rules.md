# Rewrite rules and shared subplans

**Problem.** Reports of slow everyday SQL call for a few dozen more rewrites. The existing ones were wired by hand in two classes, each with its own
signature. Only 7 could be turned off, nothing showed which had fired, and so no test showed that a generated query ever reached one. Each use of a common table
expression carried a copy of its subplan, which every rewrite had to keep in step with the others.

## The interface

| Option | Verdict |
|---|---|
| Local rules with patterns, run to a fixed point over a memo, as in Trino | Not built. Pushdown, pruning and the two numeric rewrites pass state along the whole plan, and each would become many rules. Estimates and committed outputs are tied to the identity of nodes. |
| A function of the whole plan, in ordered lists, as in DataFusion | Chosen. `Rule.forEachNode` makes a local rule one method. |

- **A rule has fired if its result differs from its input.** `RuleContext.applyRule` compares them, so a rule needs no flag of its own, and cannot misreport.
- **Four rules live inside predicate pushdown,** because they need the conjuncts that it carries. They call the same method.
- **A rule that can lose has the same interface.** Its entry in `Rules.ALTERNATIVES` says which form it rewrites, and how much it must gain.
- **Constant folding is no rule.** It was one, until the SQL files ran with all rules off: PostgreSQL's errors depend on what folding drops.
  That was the only difference in the 61 files. Column pruning is required for the same reason.

## The reference node

| Option | Verdict |
|---|---|
| A leaf, with the subplans in a table beside the plan | Not built. An analysis that forgot the table would miss scans without any error, and the result cache's key is such an analysis. |
| A node with its own output columns, whose references all have the same input object | Chosen. A traversal that ignores sharing still sees every operator. |

The first version gave a wrong estimate in one of 127 queries. A column's estimate names the scan that it comes from, so `x.brand` and `y.brand` of two
references looked like columns of one row, and their groups were estimated at 1,300 in place of 120,000. Each reference now has aliases of those scans.

The check against a second evaluation of a non-repeatable subplan told copies by their columns. A reference has no copy, so it now also
rejects one leaf that non-repeatable operators read both inside and outside a shared subplan.

The binder still copies, and its limit of 5,000 copied operators stays. Its guards and its decorrelation treat each use by itself, and several
analyses visit a subplan once for each reference.

## Measurements

The text of `EXPLAIN` is unchanged, apart from the new line, for 127 queries of `workload` and 5 more with shared subplans. Each was planned on
synthetic statistics for 240 workers in both layouts, and for 8 workers. TPC-DS was not tried.

Planning time for 8 workers is the least of 12 passes for each query, in three alternating runs on a shared machine:

| | Before | After |
|---|---|---|
| The 127 queries, in all | 550, 575 and 575 ms | 568, 599 and 526 ms |
| The 5 with shared subplans | 28, 28 and 24 ms | 16, 16 and 13 ms |
| Of those, six stages that each read the previous one twice | 10.0, 9.4 and 7.9 ms | 2.5, 2.6 and 1.9 ms |
| Allocated for one pass | 1,040 to 1,054 MB | 1,010 to 1,014 MB |

In 700 generated queries, one rule never fired, and three fired at most five times, with their own queries counted. So each rule has a section in `rules.grammar`.

## The first new rules

Each query was compared with a manual rewrite, on three workers and tables of up to 8M rows, without caches. These are its costs over the
rewrite's, as the least of two to five runs on a shared machine. Each row is the gain of one rule.

| Rule | Query | Bytes read, before and after | CPU time, before and after |
|---|---|---|---|
| `calendar_ranges` | `date_trunc('month', d) = ...` | 29, 1.0 | 5.7, 1.0 |
| | `extract` of a year and a month | 29, 1.0 | 5.9, 1.0 |
| | `to_char(d, 'YYYY-MM') = ...` | 29, 1.0 | 112, 1.1 |
| `constant_joins` | `BETWEEN` two columns of a one-row CTE | 82, 1.0 | 6.0, 1.0 |
| `unused_joins` | Two unread grouped subqueries | 178, 1.0 | 21, 1.0 |
| | An unread table below `count(DISTINCT)` and `max` | 12, 1.0 | 5.2, 1.0 |

- **`calendar_ranges` evaluates the filter on every day of the column's domain.** Inverting monotonic functions was the other option. It needs a
  formula for each function, unit and time zone, and covers neither `to_char` nor a month without its year. Bounding the function on each page has
  the same gaps, and tells the estimator nothing.
- Local days have no fixed bounds, and some zones repeat a part of the previous day. So a `timestamptz` is evaluated every six hours, its ranges
  are widened by 30 hours, and its filter stays. Of 1,174 generated filters in five zones, the rule fired in 509, and all had PostgreSQL's answer.
- With the three rules, two of the 127 plans changed, and only in a scan's filter. They took 513 to 638 ms to plan.

Not covered: `date_trunc` of hours and minutes, functions of numbers, a function in a join key, which needs runtime filters through it, and joins
that only a table's enforced key makes removable. That last proof belongs in `UnusedJoins.isUniqueKey`.
