# Bug 20: a subquery missed groups whose equal keys differ in form

**Found by** the SQL tester (a model).

**Symptom.** A lateral lookup on `GROUP BY amount / quantity` summed to 43,929 for 60,000.

**Cause.** The subquery's domain computed the groups a second time, and was joined on the keys' text. Each copy kept the
form of a key that arrived first. The binder's definition of repeatable accepted such an aggregate; that of checkpoints did not.

**Fix.** The one definition (see bug 16) rejects a key, `min` or `max` of a type that is not canonical, and lists the
aggregates that it accepts in place of those that it rejects. CTE inlining, `TopRejoin`, `OuterJoinUnion` and the NULL test
of `NOT IN` use it too.

**Cost.** Such an aggregate is stored once, where it was computed twice, and those three rewrites no longer apply to it.
The same holds for percentiles, `mode` and exact variances.

**Test.** The second part of `single_evaluation.sql`, and `NonRepeatableInputTest`. The script showed the bug at 259d100,
and passes now.
