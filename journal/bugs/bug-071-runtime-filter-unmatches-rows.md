# Bug 71: a runtime filter made rows of an outer join unmatched

**Found by** the execution tester (a model).

**Symptom.** `sum(amount / coalesce(size, 0))` over a `LEFT JOIN` in which every row has a match failed with 22012.

**Cause.** A later join's filter was placed on both inputs. A scan suspends a filter that drops few rows, so left rows
remained whose matches were dropped. The later join removes them, but the expression saw them first.

**Fix.** `KeyTracer` reaches the other side of a join that keeps unmatched rows only if no expression, scalar subquery,
percentile, `ntile` or `nth_value` between it and the filter's join can fail. An overflow of a sum is not counted.

Making the filter mandatory would not be enough, since the two scans can get different filters with different false positives.

**Cost.** Below an expression that can fail, the nullable side of such a join is scanned without that filter.

**Test.** `RuntimeFilterPlanTest`. The script passes.
