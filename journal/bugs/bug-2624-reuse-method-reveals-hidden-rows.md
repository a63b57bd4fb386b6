# Bug 2624: the method of reuse revealed rows that a view omits

**Symptom.** `system.queries.result_cache` was `miss` if a condition failed on a hidden row, and `incremental` otherwise. A
binary search found a salary. `refresh_method` told the same. An independent tester, which is a model, found it.

**Cause.** `CachedQuery` and `ViewRefresh` ran derived plans of the inlined view, fell back after an error, and reported which
method they had used.

**Fix.** A statement that reads a restricted view uses no partial results. Hiding the two columns would not suffice, because
the size of a state also depends on hidden rows. Whole results are still cached, and a refresh without changes still does nothing.

**Test.** `RestrictedViewTest.reuseMethodDoesNotDependOnAnOmittedRow`.

**Cost.** After a load, such a query or refresh reads all of its input, and no materialized view covers it. This was not timed.
Roles that may read the view's tables are unaffected.
