# Bug 490: a revised plan read an inner join's output for a left join

**Found by** the core tester (a model).

**Symptom.** A CTE `sales LEFT JOIN returns` had two uses. With default settings and no fault, its total lacked every sale without
a return in three of four runs. 259d100 did the same.

**Cause.** The first plan inlined the CTE, made one use's join an inner one, and committed its output. A wrong estimate started a new
search, which chose to share the CTE. `JoinedInputs` identified a committed output by its inputs, filters and columns, but not by the joins.

**Fix.** It also compares each input's join type, conditions and mark, an aggregate's calls, and the graph's classes of equal columns.

**Cost.** A revision that changes those classes computes such an output again. Corrections of row counts still go by the inputs alone,
which can only misprice a plan.

**Test.** `JoinedInputsTest`, which fails without the fix. The script passes.
