# Striped keys for a lookup's build side

## Problem

Hashing leaves each of 240 owners one in 240 of a dense key's values. Its table then needs a directory and the keys, 12 bytes a
row, and misses the cache. Each request also repeats the 8 bits of a key that chose its owner.

## Options

| Partitioning | Why not, or why |
|---|---|
| One range for each task | A filter on a date leaves most tasks idle, and scans in date order all ask one owner at a time. |
| The key modulo the task count | Needs a division, ignores node shares, and fails for keys with a stride. |
| **Stripes: a rotated range for each task in every 8,192 codes** | Chosen. A multiplication and one table read give the task and the key's rank on it. |

Nothing stored changes: only a build side that the query repartitions is striped, together with the joins and aggregates below it
that share its partitioning. Keys outside the build's domains are hashed, so equal keys still meet. Striping a table that is
already distributed by the key would cost another exchange, about as much as it saves by arithmetic.

The ranges depend on all tasks' shares, so an attempt after a failure builds a striped table again.

## Gain

q02 in the random layout on 24 workers, where a key loses 4.6 bits, sent 205 MB without stripes and 168 to 176 MB with them. On 240
workers a basket's key should fall from 15 to 7 bits; that was not measured. The CPU gain was not measured apart from
[the rest](streamed-lookups.md).

One scalar loop for the task and the rank took 5.5 ns a row on a loaded machine, against a bound of 4 cycles. It is now three
loops, of which only the table read is scalar.
