# Recursive queries and computed series

## WITH RECURSIVE

| Option | Verdict |
|---|---|
| A loop operator over fragments | Scales to large working sets, but plans, checkpoints, replanning and restarts all assume that a fragment runs once. Not built. |
| A temporary table for each iteration | Each iteration would sync files, and read-only transactions could not run it. Not built. |
| One query for each iteration, with the previous rows as constants (chosen) | No change to the optimizer or the workers. Each iteration is planned for its true row count and restarts by itself. The rows must fit a plan. |

Analysts recurse over hierarchies and calendars, which are small beside the tables that they join.

A CTE whose rows can differ between two runs, such as one with `random()` or a `LIMIT`, is computed once
and also becomes constants. Otherwise each iteration would see other rows of it.

## generate_series

Constant integer series are built from base-1024 digits, which gives the planner their exact size and domain.
For computed bounds, that scheme needs a filter after every digit and cannot add months, where each value
depends on the previous one. So there is a `Series` operator, estimated at 1,000 rows for each input row.
