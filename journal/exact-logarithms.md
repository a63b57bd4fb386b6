# Logarithms of decimals

`ln` of a decimal was five times slower than in PostgreSQL, because it took `BigDecimal` square roots until the
argument was near 1.

| Version | One value | `ln_decimal`: 30M rows on 8 cores |
|---|---|---|
| Square roots | 16.5 µs | not run |
| Binary fixed point, with 64 cached logarithms | 2.3 µs | 17.4 s |
| And a cache of results by value, with sums kept in longs | | 0.30 s |

Pairs of doubles would be faster for one value, but cover only about 30 digits, so the general code would have had to
stay. The first two versions gave the same digits for 66,000 calls of `ln`, `log` and `power`, among them exact powers
that end in 5. DuckDB takes 0.08 s, since it computes a double.

Calling the C library for doubles turned out to cost nothing: `exp`, `ln` and `pow` take 15, 17 and 27 ns a row, and
took 27, 22 and 100 at `7026cb3`.
