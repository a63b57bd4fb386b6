# Bug 181: the fix of bug 24 refused `$1 IS NULL OR id = ANY($1)`

**Found by** a tester of these fixes (a model).

**Symptom.** That, `$1 = '{}'` and `$1::text` gave 0A000 for an array. They had worked.

**Cause.** Every scalar use was refused, also those that depend only on the text.

**Fix.** These uses, and assignments, get the text that PostgreSQL prints for the array. Other comparisons stay refused,
since text order is not array order.

**Test.** Three cases of `PreparedStatementTest.keepsTheElementTypeOfAnArray` fail without the fix. The script passes.
