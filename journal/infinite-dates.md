# Infinite dates and timestamps

Tables with validity periods end the current period at `'infinity'`, and could not be loaded.

| Representation | Consequence |
|---|---|
| A flag beside the value | Every kernel, encoding and packed row would change. Not built. |
| The ends of a long, for dates too | One infinite date widens the column's packed field from about 12 bits to 64. Not built. |
| ±(2^31 - 1) days and ±(2^63 - 1) microseconds (chosen) | Ordinary longs for comparisons, keys, domains and storage. A date field has at most 32 bits. DuckDB writes the same integers to Parquet. |

Both lie outside the finite range that every result is checked against, so `DATE '1970-01-01' + 2147483647`
stays an error. The arithmetic kernels need no new pass: they already bound a batch's magnitudes to rule
out overflow, and an infinity always sends the batch to the checked loop.

The risk was in code that reasons about dates without evaluating them. Four places assumed finite values:

- Page skipping shifted a page's bounds, so `d - 7 = 'infinity'` would have skipped matching pages.
- The same for `t::date`, and the comparison of a date with a timestamp constant, which both divided by a day.
- The cache of calendar functions held no NULL, but the month of an infinite date is NULL. The cast to `time`
  is NULL too, so it is a function call: the planner assumes that a cast keeps a value non-NULL.
- `RANGE` frames multiplied a date by a day's microseconds.

`extract(year ...)` is refused, since `numeric` has no infinity here. So is `age`, where PostgreSQL 15
reads infinity as a day in the year 294277.

A column's statistics take an infinity as its minimum or maximum. An estimate that interpolates in that
range is then poor; answers do not depend on it.

The expression generator, with times and infinities made several times as frequent, compared 17,272 statements
with PostgreSQL without a failure. Its earlier runs found three differences, all in errors of `time`.
