# Bug 1380: a materialized view without GROUP BY created groups

**Found by** an independent tester (a model), by reading `StateRollup`. No release has it.

**Symptom.** With a view of `SELECT count(*) FROM t WHERE id < 0` and no such row,
`SELECT label, count(*) FROM t, labels WHERE id < 0 GROUP BY 1` returned each label with 0. It has no rows.

**Cause.** The rewrite assumed that each state row stands for at least one input row. A state without keys
has one row even for an empty input.

**Fix.** Such a view covers only queries whose state has no keys either.

**Test.** `ResultCacheTest.viewWithoutKeysCreatesNoGroupsFromAnEmptyInput`.
