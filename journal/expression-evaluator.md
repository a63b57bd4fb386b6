# Precompiled expression kernels

## Problem

Filters and projections run on every scanned row, in 240 JVMs that each compile every kernel
themselves. They must also keep PostgreSQL's errors exactly: an overflow is an error, but not on a
NULL row or in a `CASE` branch that the row does not take. So there should be few kernels, and none
may test for NULL or overflow per row in the common case.

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| Constants | An array filled once, so each operator has one loop | A column-constant variant of each loop: three times the code to compile |
| Overflow | OR the operands' magnitudes over the batch; if the bound fits, run an unchecked loop, else check each non-NULL row. A DECIMAL result needs no check, because its precision bounds it. | `Math.addExact` per row, which fails on the arbitrary values at NULL rows |
| Untaken branches | Evaluate a branch of longs on all rows, and gather the taken rows only if that raises an error or they are under a quarter | A selection argument in every kernel |
| Six comparisons | Two loops, `<` and `=`, with swapped operands and a negation bit | One loop each |
| Rare functions | One row-at-a-time evaluator, so that a function is a line | A kernel each |
| Time zones | A constant argument of the call | Session state on the workers |

The alternatives in the last column were rejected by reasoning and were not timed.

## Measurements

Thread CPU time in nanoseconds per row, on batches of 2,048 random rows without NULLs, in three
rounds after two warm-up rounds. All expressions ran in one JVM. The host was busy with other work
(load average about 100 on 32 cores), so compare rows within the table and not with other pages.

| Expression | Rounds |
|---|---|
| Filter `q < 5`, half of the rows pass | 1.31, 1.33, 2.01 |
| Filter `d1 <= d2 + INTERVAL '30' DAY`, resolved to `d1 <= d2 + 30` on dates | 1.92, 1.58, 2.52 |
| The same with both sides cast to timestamps | 2.68, 2.38, 3.42 |
| Filter `LIKE '%er 1%'` on a dictionary of 50 entries | 2.31, 2.49, 3.38 |
| The same on flat strings | 77, 59, 76 |
| `q + q` on integers, with the overflow bound | 0.43, 0.32, 0.41 |
| `CASE WHEN q < 5 THEN price ELSE 0 END` | 2.43, 2.01, 2.70 |
| `bigint * decimal(9,2)`, narrowed by the planner to 18 digits | 0.18, 0.24, 0.22 |
| The same as a 28-digit DECIMAL whose values fit a long | 17, 17, 20 |
| The same as NUMERIC, through `BigDecimal` | 173, 111, 111 |
| `double * double`, row at a time | 6.9, 8.7, 7.6 |
| `extract(year FROM d)`, row at a time | 16, 20, 22 |
| `round(price, 1)` | 48, 51, 57 |
| `price / 7` | 103, 106, 153 |

The three forms of one product span more than two orders of magnitude. That is why decimal results
keep a precision instead of becoming plain `numeric` as in PostgreSQL, and why the planner narrows
it from the column ranges. The price is that `CASE` over mixed scales prints `0.00` where
PostgreSQL prints `0`.

## A wrong guess

`OR` first subtracted each term's rows from the candidates by merging two ascending selections. That
has no branch and looked as cheap as a comparison, but each step loads from an index that the
previous step computed. `q < 5 OR d1 < d2` took 9.8, 9.4 and 12.2 ns a row. Marking accepted rows in
a byte array and filtering by the marks takes 5.4, 5.2 and 4.0.

## Left slow

Decimal division and rounding allocate a `BigDecimal` per row, and floating-point arithmetic and
date fields make one virtual call per row. No benchmark query runs them on a large input.

## Kernels that profiles of wider workloads asked for

Timing TPC-H, TPC-DS and `workload/operators` showed which of the slow paths matter. Each row is one change,
on one thread, in nanoseconds a row; the old and new code ran alternately three times on a shared host.

| Expression | Change | Before | After |
|---|---|---|---|
| `extract(year FROM d)` | A cache of 4,096 dates | 24, 44, 41 | 1.2, 1.3, 2.8 |
| `decimal` to `double precision` | One division, exact below 2^53 | 12, 24, 22 | 1.5, 1.6, 1.5 |
| `decimal` to `numeric` | No `BigDecimal` | 43, 76, 72 | 12, 13, 7 |
| A 38-digit product beyond a long | Two longs, decoded a batch at a time | 106, 227, 207 | 23, 25, 25 |
| `length(lower(t) \|\| t)`, 50 bytes | UTF-8 bytes in place of Strings | 511, 623, 666 | 221, 239, 146 |
| `LIKE '%special%requests%'`, 50 bytes | A literal's first and last byte are tested at eight offsets at once | 100, 109, 92 | 80, 85, 90 |
| The text of a `decimal` | Digits written directly | 52, 98, 96 | 31, 34, 32 |
| The text of a `timestamp` | The same | 162, 279, 264 | 66, 73, 43 |
| A gather of random strings from 64 MB | Offsets first, then two words for a short string | 91, 151, 152 | 88, 86, 80 |

Wrong guess: that the word-at-a-time search would make `LIKE` several times faster. On text in which the
first literal is common it gains about 15%, probably because each candidate and each row's end mispredicts.

Not built: sharing common subexpressions. TPC-H q01 repeats one product, and all its multiplications
together were 2.4% of its profile. Division and sums of `numeric` values still use `BigDecimal`.
