# Bug 2082: a limited sort by `extract` failed with an internal error

**Found by** an independent tester (a model).

**Symptom.** `ORDER BY extract(year FROM d) - c LIMIT 3` failed with XX000.

**Cause.** `KeyBounder` took every call with a narrow domain for arithmetic, and rebuilt it from its first and last argument.

**Fix.** It expands only `+`, `-`, `*` and `/`. Any other call is bounded by its domain until it is computed.

**Cost.** None.

**Test.** `TopThresholdTest.limitedSortAcceptsCalendarFunctions`. The script passes.
