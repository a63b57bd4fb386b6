# Bug 27: a grouping key matched generated nodes, and missed implicit casts

**Found by** the SQL tester and the acceptance checks (models).

**Symptom.** Under `GROUP BY q, ROLLUP (q = 0)`, `nullif(q, 0)` was 0 in the set without the key. Under
`ROLLUP (q, q::numeric)`, `q / 2.0` was not NULL where PostgreSQL's is. A percentile's direct argument kept its value in
the sets that lack it.

**Cause.** PostgreSQL matches keys in its parse tree. `GroupingPlanner` matched them in the bound expression, in which
`NULLIF`, a simple `CASE`, `IS NOT NULL`, `NOT LIKE` and row comparisons are expanded, and in which casts that change no
value are omitted or have another type. Direct arguments were computed before the rows were expanded into sets.

**Fix.** `WrittenForms` records, for each piece of syntax, which of its bound nodes no text stands for, and gives the
implicit cast that PostgreSQL has at each operand. Keys match only those. The same cast makes `upper(v)` equal
`upper(v::text)`, which ends the 42P10 of bug 82. Direct arguments are computed from each set's keys.

**Cost.** `SELECT x IS NOT NULL ... GROUP BY x IS NULL` and the like now give 42803, as in PostgreSQL.

**Test.** `grouping_matches.sql`, whose expected rows are PostgreSQL's.

A later tester (a model) found that the operand of a simple `CASE` matched a key that casts it, which is fixed. The tester
also saw PostgreSQL 15 give another value for `NOT q > $1` under `ROLLUP (q > $1)`; that lead is not followed yet.
