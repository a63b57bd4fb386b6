# Bug 87: remaining differences from PostgreSQL

**Found by** the reviewer (a model), in the journal.

**Fixed.** `'###.##'::interval` is zero, because punctuation now separates fields (`conversions.sql`). The guarded key
of a `LEFT JOIN` is fixed with bug 114.

**Kept.** `sum(real)` adds in double precision and rounds once, so ten times 0.1 is 1 where PostgreSQL gives 1.0000001.
Rounding at each step could not give PostgreSQL's value either, since the rows are added on many lanes, and it would
lose far more digits. `OpenBugsTest` shows the difference.

**Runs.** Fresh seeds gave bugs 322 to 324 and cases of 115. The [latest run](../docs/differential-testing.md#the-latest-run) precedes the
fixes of bugs 324, 394 and 395.

**Not done.** A run on nodes whose C libraries round differently.
