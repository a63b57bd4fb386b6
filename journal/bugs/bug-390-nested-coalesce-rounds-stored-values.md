# Bug 390: a nested `coalesce` rounded the values of `CREATE TABLE AS`

**Found by** a tester of the SQL fixes (a model).

**Symptom.** A filter `coalesce(NULL::numeric(8,2), coalesce(rate, 0)) > 0` stored `rate` with two digits. Another nesting gave 54001.

**Cause.** The outer call folds to the inner one. The fix of bug 323 paired their arguments by position.

**Fix.** It records only an implicit cast of one of the call's own arguments.

**Test.** The second part of `folded_types.sql`, which fails without the fix.
