# Bug 640: the guard of a join key raised an error that 259d100 avoided

**Found by** the planner's developer (a model), with 6,000 generated joins whose keys and filters can fail. No answer had other rows than
PostgreSQL's. Nine statements failed that PostgreSQL and 259d100 answer.

**Symptom.** `a JOIN b ON a.code::int = b.id FULL JOIN c ... WHERE b.id > 2` raised 22P02 although no row of `b` passes the filter.

**Cause.** The branch that raises a key's error ([bug 114](bug-114-errors-of-window-arguments-and-join-keys.md)) is a barrier for the optimizer. Without it, a later
filter or join could run before the key.

**Fix.** If the plans with guarded keys fail, `GuardedRetry` runs the one without those guards. It can only turn an error into an answer.
Two further runs answered seven and eight of the nine statements. The others fail in the key of an outer join, which is a part of bug 114.
About ten of the 6,000 outcomes also vary between starts of one build.

**Cost.** A statement with a real error and such a key runs once more. `statement_timeout` and cancellation cover all runs together.

**Test.** `BinderTest.lastPlanAfterAnErrorHasNoBranchThatRaisesTheErrorOfAKey`. Whether that plan avoids the error depends on the
optimizer's choice, so the statement above still fails on some clusters.

**Later.** That run and its test are deleted: with [errors as values](../errors-as-values.md), no branch raises the error of a key.
