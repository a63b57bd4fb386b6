# Bug 34: string functions ended workers

**Found by** the isolation tester (a model).

**Symptom.** `concat` or `concat_ws` of 99 texts of 3.8 MB, 40 nested `quote_literal`, and `to_char` with such a text as
its template each ended workers.

**Cause.** They built their results and templates in Java objects that had no limit and no account.

**Fix.** `concat` and `concat_ws` write into the accounted output, and stop at the size of a row. The quoting functions
double at most 4,194,304 characters. A template has at most 1,000,000, and is charged. Every string argument of 4 KB or
more is charged three times its size, which covers the other functions' copies. `split_part` no longer lists all parts,
and `regexp_replace` checks its length after each group.

**Test.** `WorkerHeapLimitTest.oversizedStringFailsAlone`, whose worker exits without the fix.
