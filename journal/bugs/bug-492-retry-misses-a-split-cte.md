# Bug 492: the retry after an error would have evaluated a CTE twice

**Found by** the core tester (a model).

**Symptom.** A CTE with a window was read once in `FROM` and once in a correlated subquery. After any value's error, the check for
a second evaluation failed the statement with XX000. 259d100 answered.

**Cause.** The fix of bug 19 looked for the CTE's other uses only after `ErrorDeferral` had inlined each shared input with one use.

**Fix.** It looks before that.

**Test.** The query with `UNION ALL` in `unneeded_ctes.sql`, which fails without the fix. The script passes.
