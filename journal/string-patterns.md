# Packing text keys by their patterns

## Problem

With every identifier as a text code, Siltmark's queries took 2.7 times as long as with integers on two unthrottled
workers, and read up to 8.6 times the bytes. Each byte of a code was entropy-coded alone, shared prefix included.
Exchanges copied the bytes, and a join hashed them and then missed the cache to compare them.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| A dictionary for the whole table | Lots and baskets have millions of codes, and a worker has 48 MB. Two tables' dictionaries need a translation. |
| A symbol table such as FSST | It shrinks files and exchanges, but keys keep a variable length. |
| The optimizer turns such columns into BIGINT | Buckets follow the hash of the bytes, so every exchange and filter would need the conversion too. |
| A third kind of string vector | `getStart` and `getEnd` would become megamorphic in every string function. |
| **The domain has each position's alphabet, and a flat vector computes its bytes on first use** | `RowLayout` already packs by domains, so exchanges, tables, group keys and the planner's sizes follow. Code that knows nothing of words stays right. |

One kernel, a table lookup for each eight bits, packs bytes, expands words and converts between two patterns: bytes
are the layout whose alphabets are complete. The bucket hash is computed from the expanded words.

## Results

The first implementation, a3b67e70, ran on 60 throttled workers on 8 cores, a quarter of `siltmark-240`, at scale factor 7.5. Each figure is one or two runs after a
warm-up, and the runs did not alternate.

| Query | Keyed: integers (s) | Text | Ratio | Random: integers | Text | Ratio |
|---|---|---|---|---|---|---|
| q01 | 2.74 | 4.00 | 1.46 | 4.88 | 4.92 | 1.01 |
| q02 | 7.30 | 10.88 | 1.49 | 9.20 | 14.49 | 1.57 |
| q03 | 1.44 | 5.39 | 3.74 | 1.90 | 6.15 | 3.24 |
| q04 | 2.59 | 3.04 | 1.17 | 3.50 | 5.01 | 1.43 |
| q05 | 2.86 | 6.16 | 2.16 | 4.90 | 7.11 | 1.45 |
| q06 | 1.57 | 1.59 | 1.01 | 1.91 | 2.30 | 1.20 |
| q07 | 5.87 | 9.59 | 1.64 | 7.59 | 10.59 | 1.40 |
| q08 | 1.86 | 2.58 | 1.39 | 3.07 | 3.75 | 1.22 |
| q09 | 2.05 | 5.01 | 2.44 | 3.27 | 5.71 | 1.75 |
| q10 | 0.76 | 1.08 | 1.42 | 0.91 | 1.18 | 1.29 |
| q11 | 8.94 | 14.86 | 1.66 | 14.00 | 18.06 | 1.29 |
| q12 | 3.14 | 5.30 | 1.69 | 3.97 | 4.30 | 1.08 |
| Geometric mean | 2.72 | 4.53 | 1.67 | 3.85 | 5.49 | 1.42 |

The present one also keeps the words in the buffer cache, hashes the words of wide join keys, and compares them in `=`.
Two unthrottled workers on 4 cores of a heavily loaded machine, scale factor 3, keyed, cache on; medians of three runs that did not alternate:

| Query | Integers (CPU-s) | Text as bytes | Text as words | Integers (MB sent) | Bytes | Words |
|---|---|---|---|---|---|---|
| q01 | 0.93 | 6.07 | 1.39 | 0.7 | 104.9 | 0.1 |
| q02 | 2.55 | 6.16 | 3.96 | 32.8 | 108.8 | 53.5 |
| q03 | 0.30 | 0.73 | 0.71 | 0.1 | 0.2 | 0.1 |
| q04 | 0.91 | 1.46 | 1.36 | 0.0 | 0.1 | 0.0 |
| q05 | 1.15 | 2.61 | 2.47 | 8.8 | 43.1 | 17.0 |
| q06 | 0.77 | 1.64 | 1.17 | 12.3 | 38.6 | 18.8 |
| q07 | 2.12 | 5.12 | 3.73 | 29.5 | 105.4 | 50.2 |
| q08 | 0.42 | 0.49 | 0.62 | 0.1 | 0.5 | 0.1 |
| q09 | 0.51 | 1.17 | 0.94 | 2.8 | 18.8 | 6.6 |
| q10 | 0.08 | 0.09 | 0.13 | 0.1 | 0.3 | 0.1 |
| q12 | 5.24 | 14.54 | 6.81 | 200.2 | 362.5 | 240.5 |

Over integers, the geometric mean of the CPU time fell from 2.2 to 1.7. The target was 1.4. The load also changed the measured rates,
so part of q01's gain may be another plan. q08 and q10 took longer, and were not measured again. q11 failed in that run, for the last reason below.

Not done: an exchange or runtime filter still expands each key to hash its bytes, with eight table lookups and three mixes
against one mix for an integer. Random codes also get neither an array table nor a bitmap filter.

A later run at `c26e6476` gave 2.1, from 1.3 for q01 to 3.0 for q03 and q11: eight workers with fast disks and links at scale factor 3, keyed, cache on,
one profiled run each on a loaded machine. Integer keys have gained more from the later kernels, or the load distorts the ratio. In a sample of q01 and q02 no
method had over 6%; the largest were reads of join tables and entropy decoding.

## The limit

A lot's code has 14 hexadecimal digits without order: 56 bits in each row of `sales`, where the integer takes 15 with
the product that it refers to. That column alone is about 530 MB, or 3.1 s of all disks. With integers q03 also skips two
thirds of the pages, because lot numbers rise with the date. So no encoding of single values brings q03 within 2.5 times.
It would need a scan that reads a part of each key first, and the rest only for pages with a match.

## What failed

- Wide decimals got patterns at first, since they are byte strings too. Their bytes align at the end, and packing took
  a lookup for each, in place of the optimizer's split into two words. Only string types are packed now.
- A decoder that skips rows does not find the end of its page, so only a string's last word can be decoded sparsely.
- `LookupProjector` assumed that a packed field is a long or a dictionary code, so a left lookup with such a payload failed.
