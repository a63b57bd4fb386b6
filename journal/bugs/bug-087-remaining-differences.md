# Bug 87: remaining differences from PostgreSQL

**Found by** the reviewer (a model), in the journal.

**Fixed.** `'###.##'::interval` is zero, because punctuation now separates fields (`conversions.sql`). The guarded key
of a `LEFT JOIN` is fixed with bug 114.

**No fix is possible.** `sum(real)` adds in double precision and rounds once. PostgreSQL 15 rounds after each row, and so has no one
value to match:

| Rows | PostgreSQL | And with |
|---|---|---|
| 16777216, 1, 1 | 16777216 | the reverse order: 16777218 |
| Ten times 0.1, in two partitions | 1.0000001 | a partitionwise aggregate: 1, as in Trivet |
| Two million times 0.1 | 197024.78 | two parallel workers: 201312.53 |

Rounding at each step would give a value that changes with the number of lanes, and is off by a percent where one rounding gives 200000.
`OpenBugsTest` shows the difference.

**Runs.** Fresh seeds gave bugs 322 to 324, 452, 453 and cases of 115. The [latest run](../../docs/internals/differential-testing.md#the-latest-run) precedes the
fixes of bugs 453, 570 and 571.

**Not done.** A run on nodes whose C libraries round differently.
