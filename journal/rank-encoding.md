# Ranks in fixed classes: data format 4

All times come from a loaded machine, whose cores each ran two threads.

## Problem

With the cache off, scans took 28% of the CPU time of two large workers in the 12 queries. The entropy decoder was 13%,
adding the bins' offsets 4%, and building decoding tables 1.5%. Light encodings would cost bytes, and the disks limit
the same queries ([column-encodings.md](column-encodings.md)).

## Rooflines

With both threads of a core busy, the loops are bound by their instruction count, not by a dependency chain. A table
lookup and a store take 0.40 ns a row, and a loop that the JIT vectorizes 0.12 ns. Each decoder writes 8 bytes a row and
reads about 1.2.

| Kernel, in isolation | ns a row |
|---|---|
| tANS symbols | 1.25 |
| The same with masks in place of bounds checks | 1.16 |
| The same fused with the lookup of values, against 1.65 apart | 1.77 |
| Huffman codes in four streams | 0.90 |
| The bins' offsets | 1.59 |
| Four offsets with one bit deposit, with a table of all groups of four classes | 0.49 |
| **The same with a table of pairs of classes**, which takes 2 KB | 0.63 |
| **The lookup of four ranks in a word** | 0.44 |
| The last two fused | 1.04 |

## Size

Sorted by frequency, neighbouring values are about equally likely. So a few classes of ranks with fixed-width offsets
lose little, and if the classes hold equal shares of the rows, their selector needs no entropy coder. Bits a row, without the model:

| Column | Entropy | 8 classes | **16 classes** | **5 entropy-coded classes** |
|---|---|---|---|---|
| `product_id` | 9.55 | 9.65 | 9.59 | 9.67 |
| `net_amount` | 9.89 | 10.04 | 9.98 | 10.04 |
| `discount_amount`, of which 70% is 0 | 3.43 | 4.75 | 5.39 | 3.48 |

## Gain

From [DecodeKernels.java](DecodeKernels.java), with the model, in two runs whose unchanged columns took equal times:

| Column | Bits, bins | Bits, ranks | ns a row, bins | ns a row, ranks | With 5% of the rows selected |
|---|---|---|---|---|---|
| `product_id` | 9.68 | 9.64 | 2.20 | 1.48 | 2.19, 1.02 |
| `unit_price` | 8.91 | 8.90 | 2.04 | 1.34 | 2.10, 0.95 |
| `net_amount` | 10.06 | 10.07 | 3.50 | 1.55 | 2.84, 1.10 |
| `discount_amount` | 3.47 | 3.56 | 2.95 | 2.05 | 2.25, 1.68 |

On two unthrottled workers at scale factor 3, the scans' profile samples fell from 0.41 to 0.33 of the other operators'.
In three alternating runs, the 12 queries' medians fell from 24.8 to 23.8 CPU-seconds and from 0.507 to 0.479 s in the
geometric mean. q08 gained most, from 0.77 to 0.62 CPU-seconds. q11 was worse, from 3.48 to 4.18; the cause was not examined.

Encoding takes up to 15 ns more a value, and mostly 4 to 10, in addition to 11 to 43. Whole loads were not timed alternately.

## What failed

- Entropy-coded classes with offsets were slower than bins without offsets: 1.85 against 1.53 ns for `quantity`, and 1.81
  against 1.66 for `tax_amount`. Such columns keep their bins.
- Wrong guess: that decoding would become three times faster. The lookup and the 8-byte stores remain, and they are 40% of the new time.

`Long.expand` is one instruction on x86 with BMI2. Processors without a fast one were not measured.
