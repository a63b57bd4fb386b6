# Bug 2106: one user's materialized view failed or stalled the queries of all users

**Found by.** Independent testers, which are models.

**Symptom.** A view grouped by `round(weight::numeric)`. After a load with NaN, every `SELECT count(*)` of the table failed with 0A000. An
expensive key stalled them instead.

**Cause.** `CoveringViews` computed the view's own delta in the session of whoever queried the table, and bound each candidate without a
limit.

**Fix.** The rollup reads only the stored state, and the query's own delta adds the appended rows, so no expression of the view meets a row.
Binding can still fold expensive constants, so a statement spends at most 0.5 s on all views that its user does not own, and skips a view
whose analysis fails. Using only the views of trusted owners was rejected, because analysts share views.

**Test.** `DerivedPlanTest.coveringViewEvaluatesNoRowInAnotherSession` and `viewOfAnotherOwnerIsSkippedIfItsBindingIsSlow`.

**Cost.** Others' views can add 0.5 s to a query that misses the cache. On an overloaded coordinator, such a view may be skipped, and the
query reads its tables.
