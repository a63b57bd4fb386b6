# Query structure that differed from PostgreSQL

A comparison with PostgreSQL 15 found wrong values that came from the binder and from
decorrelation. The SQL files named below reproduce them. No option was timed: each choice was made
so that a query without the construct keeps its plan.

| Problem | Chosen | Rejected |
|---|---|---|
| The domain of a correlated subquery merged `1 month` with `30 days` (`equal_values.sql`). | The text of each interval, `numeric` or float is one more domain key. | An equality on physical values: joins, aggregates and exchanges would all need a second kind of key. |
| A volatile correlated subquery ran once for each distinct outer value (`volatile_calls.sql`). | A row number among the duplicates is one more domain key. | A global row number: it is not the same in two evaluations of the outer plan, and nested subqueries evaluate it twice. |
| Replacing a view changed the views that read it (`view_replacement.sql`). | A replacement may only append columns, and records in each reader how many there were. This also covers views of older catalogs. A view stores the time zone of its literals. | Storing a bound plan, which makes plan nodes a stored format. Expanding `*` in the text, which misses `NATURAL JOIN` and captured names. |
| `DISTINCT ON`, `string_agg` and windows ignored a sorted subquery (`sorted_inputs.sql`). | The subquery's keys become each consumer's last sort keys. | Sorting physically and keeping the order through exchanges, which serializes the plan. |
| Type resolution rewrote `day + INTERVAL '1 day' < DATE ...` and `NOT NOT`, so the grouping key was no longer a subexpression (`grouping_keys.sql`). | Those rewrites run after binding (`OperandRewrites`). | Matching keys on the syntax tree, which must resolve names a second time. |
| A subquery's column raised an error in a `CASE` branch that no row took (`deferred_errors.sql`). | After a value error, the statement runs again with such expressions moved up (`ErrorDeferral`). A statement whose error is real can thus run twice. | Always moving them: a filter such as `a + b > 0` could no longer run in a scan. |

Still open: a join key that can fail is computed on all rows of its input, because deferring it
would turn a hash join into a nested loop. A view that an older version had already changed by a
replacement keeps the changed meaning, since the original column counts were never stored.
