# Bug 2190: errors and EXPLAIN revealed rows that a view omits

**Symptom.** A reader found a hidden salary by a binary search with `EXPLAIN ANALYZE`. A failing cast showed hidden values
directly. An independent tester, which is a model, found it.

**Cause.** A view is inlined, so the reader's conditions can run before the view's.

**Fix.** `RestrictedViews` marks a statement that reads a view which omits rows or values of a relation that the role may not
read. A barrier in every such plan would cost the readers of views page skipping and join ordering. So the inlined plan runs
first, and any error that a value can cause is replaced by the outcome of a second plan, in which the view's columns are
volatile and no expression can move below them. Hiding row counts was not enough for `EXPLAIN`: estimates come from samples,
and a condition beyond a column's maximum removes the scan. So it shows only the result's row count and time, and only
superusers see the query's profile. The running time remains a side channel, as in PostgreSQL.

**Test.** `RestrictedViewTest`.

**Cost.** A failing statement of such a reader runs twice. That reader sees no plan and no progress, and the history keeps
neither the plan nor the byte counts of the statement.
