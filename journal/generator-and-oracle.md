# Generating and verifying Siltmark without DuckDB

Model-labelled.

## The problem

Scale factor 30,000 has 432 billion rows. A sixteenth of it took 20 minutes on 480 cores, two thirds of that in DuckDB, which
generated Parquet files and computed a partial result of each of the 36 query variants on them. One machine that was 2.5 times as slow
as the others held up the end, because shares were fixed. The client then needed a copy of every machine's result files.

## The rows are functions

Every value is a pure function of the seed and a key, as it was in SQL. Each column has its own SplitMix64 stream, read at the key's
position. Zipf ranks interpolate in a table of 1,024 quantiles from `StrictMath`. `Math.pow` was rejected without a trial: its last bit may differ
between machines, and even between the interpreter and compiled code, and one differing rank would make the oracle disagree with the loaded rows.

The generator adds values one at a time to column arrays. That is far from the limit of vectorized code, and is already a small part of a load.
DuckDB reads the same batches through a table function, so its Parquet encodings are the ones that it chose before. An appender would have held a
slice in memory, about 400 MB for each thread. The engine's own Parquet writer would have put engine code into DuckDB's input.
`siltmark-text` is still a script over those views. `freight` used only the macros, which are now `workload/macros.sql`.

## The oracle

A join is a function call, so the oracle needs no hash table. One scan computes each basket with its lines once, and gives it to
every variant whose filter it passes. Each variant adds to a dense array. The hard part is results that do not merge in little space.

| Query | Naive partial result at full size | Solution |
|---|---|---|
| q03 | 68M to 180M rows | Their count, and the sum of their hashes |
| q05 | 1.7M groups from each part | A part has one region, so a sixth of them |
| q06 | 40 bits for each of 120M customers, for each of 3 years | Its own scan, divided by customer. The distinct counts then add up. |
| q10 | Tens of millions of groups | Its own scan, divided by promotion. Each task keeps its top 500. |
| q12 | A bit for each of 37 billion shelves | A task is one week of about 120 stores, so it sees all sales of its shelves. |

A basket's store is random, so a task finds its stores' baskets by computing the store of every basket of the week. With 24 store groups that is 2.5 more
draws for each sale.

New sales still repeat stored baskets under new ids. So they change no distinct count of q06 and no selling shelf of q12, and a snapshot is the
stored result plus a scan of the repeated baskets. That is also a weakness: those two counts cannot reveal a missing load, only the sums beside them can.

## The queue

| Option | Why not, or why |
|---|---|
| Fixed shares | A slow machine sets the time. |
| A row in a claims table | Its seal competes with the large loads for the workers' encoders, and reading it is a query from every machine. |
| **An empty load with a label** | One catalog entry decides the winner, and one read of `system.loads` gives all claims and all finished parts. |
| Heartbeats | They find a dead machine sooner, but not a slow one, and need a commit from every machine every few seconds. |
| **Repeating overdue parts** | One rule for both. The part's label lets only one attempt commit. |

All machines start at once, so each picks at random among the first few unclaimed parts, and doubles that window after a collision.

### The size of a part

A part is one load, and writes one section to each bucket for which it has rows. Staged rows take twice their stored size, so with 240 machines a part
can be about a thousandth of the data.

| Parts | Sections of `sales` in a bucket at full size | Cost |
|---|---|---|
| Ranges of time (the first version, `dcc34f07`; still used for the random layout) | 680 of 2 MB | Compaction rewrites the table, up to twice. Without it, a column's run on a disk is shorter than a seek. |
| A few loads that all machines write together (not built) | 7 of 185 MB | Staged rows cannot be withdrawn, so a dead machine aborts a tenth of the work, and a slow one cannot be repeated. |
| **Four ranges of time, each cut into ranges of buckets** | 4 of 320 MB | A part hashes the key of every id of its range: 170 hashes for each basket. The generator must know the key's hash. |

The third was first rejected as too costly, by an estimate that assumed one range of time. It also needed a change to compaction, which merged any 8 loads of similar
size, even if they had no bucket in common. A user's files are seldom divided by bucket, so a user's parallel load behaves like the first row.
