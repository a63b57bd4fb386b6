# Compressing exchanges

## Problem

On `slow-link-40` the links limit every query that repartitions, and most of the CPU is idle. Rows are
already packed to the bits of their domains, so it was not clear that anything was left to compress.

## What compresses

An instrumented build compressed every fourth block of the 12 queries in four ways, on 20 workers at
scale factor 3. "Transposed" stores each byte position of the rows contiguously. The sizes are
fractions of the packed size. The times include the JIT compiler's warm-up, so they are upper bounds.

| Method | Keyed layout | Random layout | ns per byte, keyed |
|---|---|---|---|
| LZ4 | 0.98 | 1.00 | 6.5 |
| zstd | 0.87 | 0.92 | 62 |
| Transposed, LZ4 | 0.90 | 0.94 | 13 |
| Transposed, zstd | 0.82 | 0.87 | 45 |

The expected choice, LZ4, gains nothing: hashing scatters neighboring rows, so there are no repeated
sequences. What remains is the skew of each column's high bytes, which only an entropy coder uses. So
the product compresses each byte position as a zstd frame of its own, with its own Huffman table.

## Result

Ten workers of `slow-link-40`'s kinds on one machine with 8 vCPUs, scale factor 3, keyed, commit
`ad92ef9`. Each cell has the median and worst of three runs; all runs with `off` preceded those with
`auto`, which compressed all five queries.

| Query | `off`: seconds | MB sent | CPU seconds | `auto`: seconds | MB sent | CPU seconds |
|---|---|---|---|---|---|---|
| q02 | 4.33, 4.38 | 235 | 11.8 | 3.26, 3.34 | 172 | 16.3 |
| q05 | 2.01, 2.13 | 61 | 5.1 | 1.96, 2.07 | 56 | 5.5 |
| q07 | 3.07, 3.08 | 154 | 8.2 | 2.61, 2.65 | 120 | 10.7 |
| q11 | 8.02, 8.05 | 415 | 14.5 | 6.42, 6.54 | 321 | 25.7 |
| q12 | 2.71, 2.74 | 137 | 7.8 | 1.83, 1.85 | 89 | 11.4 |

The geometric mean falls by 20%, for 47% more CPU time: about 22 ns for each byte before compression.

## When it is on

On `siltmark-240` a worker has 14 ns of CPU for each byte that its link can send, so compressing would
make the CPU the limit several times over. The coordinator therefore compresses a plan only if its
predicted network time exceeds both its disk time and twice its CPU time.

On 32 unthrottled machines `auto` left q11 uncompressed: it sent 9.1 GB, and 9.3 GB with `off`.

Not built: deciding at the sender, from the length of the link's queue. A lane on a shared host
produces in bursts that fill that queue even when the CPU is the limit. The plan search does not price
compression, so it may avoid an exchange that would have been cheap enough.

## A wrong guess: compression doubles the CPU time

That held while scans took most of it. [On 1 TB](terabyte.md) with the cache on, q12's predicted CPU time was 2.3 s and its
network time 5.2 s, so it was compressed. Its repartition then took 1,190 CPU-seconds in place of 115, to send 45 GB in place of 68.
That is 5.6 s on all cores at the senders alone, to save a predicted 1.7 s. The rule now also charges 20 ns for each byte.
