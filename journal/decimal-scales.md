# Display scales and declared types

## Problem

One type, `numeric(p,s)`, had two jobs: the bound that keeps a computed decimal in a `long`, and the
type that the user sees. The bound leaked in two ways.

- `coalesce(price, 0)` took the largest scale, so it printed `0.00` where PostgreSQL prints `0`. A
  later division or cast to text then had another value.
- `CREATE TABLE z AS SELECT 0.0 uplift` made a `numeric(1,1)` column, which stored 0.149 as 0.1.
  Likewise, `lag(state, 1, 'none')` cut its default to the length of `state`.

## Options for mixed scales

1. **Make them `numeric`**, a byte string with a scale per value. It is right by construction, and
   about twice as slow for a whole query (last row of the table, column "before").
2. **A new physical type** with the scale in a `long`'s low bits. Not built: every kernel, hash and
   packed row would need it, and it costs two of the 18 digits.
3. **Bind as in 1, and let the optimizer split** each such value into a fixed-point value and an
   integer display scale (`NumericSplitting`). Comparisons, joins, sorts and group keys read only the
   value. A sum displays the `max` of its terms' scales. `min` and `max` append the scale to the value
   as two more digits. Column pruning removes scales that no result shows. **Chosen:** what the
   optimizer cannot split is slower, but never wrong.

A stored `numeric` column splits in the same way, because its domain now holds its digit counts. A
column with rows from an earlier release has none, and is computed as before. A column that is a join
key is not split, since rows are placed by the hash of the stored form.

## Numbers

TPC-DS at scale factor 1 (2.9 million `store_sales` rows) on `unthrottled-8`. The 32-core machine had a
load average of 60 to 90 from other programs, so small differences mean nothing. Each figure is the
best of six runs in milliseconds, with the versions alternating three times. "Before" is 7026cb3.

| Query | Before | After |
|---|---|---|
| `sum(CASE WHEN c THEN paid ELSE 0 END)` | 20, 18, 17 | 25, 24, 21 |
| `WHERE coalesce(paid, 0) > 100` | 17, 18, 19 | 20, 19, 18 |
| `sum(paid - coalesce(coupon, 0))` | 19, 18, 21 | 23, 20, 18 |
| `max(CASE WHEN c THEN paid ELSE 0 END)` | 16, 17, 18 | 19, 22, 20 |
| `sum(x)` of `CREATE TABLE AS SELECT paid * 2 x` | 14, 17, 20 | 25, 28, 25 |
| Query 66, with 48 conditional sums | 69, 79, 75 | 82, 101, 85 |
| `sum(CASE WHEN c THEN paid::numeric ELSE 0 END)` | 40, 40, 45 | 20, 25, 20 |

One cold pass over the 103 TPC-DS statements had a geometric mean of 0.115 s before and 0.104 s after,
and all answers equal DuckDB's. In the plans of 66 queries under `workload/`, the count of aggregate
inputs that are byte-string numbers is unchanged.

What the right digits still cost:

- A displayed conditional sum evaluates its condition twice and keeps a second state. Sharing common
  subexpressions in a projection would remove the first cost.
- A stored `numeric` is decoded as a byte string before it becomes a `long`, and its pages have no
  ranges to skip by. An encoding of such chunks as two integer streams would remove both.

## Declared types

A flag in `DataType` for "inferred" was rejected without building it: types are compared everywhere,
and the flag would have added casts between physically equal types. `DeclaredTypes` instead walks the
bound plan once. It relies on one invariant: a common type has modifiers only if all operands already
have that type, so a cast to such a type at the top of a result was written by the user.

## `char` without a length

`char(n)` stores no padding, so the common type of `char(3)` and `'x'` lost it, and `LIKE` saw another
string. That type now stores each value's padding and ignores it in keys, as `numeric` does with
trailing zeros.

## Wrong guesses

- A group of 1 and 1.0 may display either. Taking the smallest scale failed an existing test, in which
  PostgreSQL keeps the first row's. The largest is what the previous release printed.
- Treating only the NULLs of `Expand` as neutral lost the modifiers of `ROLLUP` keys: the empty
  grouping set has a seed row of its own.
