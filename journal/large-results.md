# Large results

One lane merged a worker's sorted rows. One coordinator thread then decoded, merged and encoded every row again,
before the client got the first.

| Option | Why not, or why |
|---|---|
| Partition by key range between workers | Needs a sample first, and sends every row twice. |
| Merge while the client reads | An open cursor would hold threads, and a buffer for each worker. |
| **Threads take turns to cut a key range from all inputs, and each orders its own** | Needs only forward readers, so it serves lanes, spill files and remote outputs alike. Decoding stays serial. |

Unsorted blocks are copied into the spool as they are, from all workers at once.

`trivet benchmark result`, with two unthrottled workers and the client on 8 cores. Seconds in two runs, of which the
first includes compilation:

| Rows | Order | First row, before | First row, after | Last row, after |
|---|---|---|---|---|
| 30M | none | 1.99, 1.03 | 1.09, 0.69 | 24.7, 17.8 |
| 30M | sorted | 8.37, 9.64 | 8.78, 4.69 | 33.5, 21.3 |
| 102M | none | not run | 1.83, 0.90 | 46.2, 45.2 |
| 102M | sorted | not run | 15.0, 12.5 | 60.0, 58.8 |

The connection now takes most of the time. The JDBC thread is busy for about half of it, and otherwise waits for the
one thread that prints the rows as text. Printing into a heap buffer in place of a direct one gave 18.5 and 20.5 s
against 19.5 and 24.8, which is within the noise, and was not kept.

## Compression

On `siltmark-240`, q03's workers finished after 0.84 s and the query after 1.56 s. Its 76,000 rows, mostly text, pass one
link of 9.6 MB/s. Workers now compress a result's blocks with zstd, and the spool keeps unsorted ones compressed. That
time fell from 0.69 to 0.43 s, in one profile each on a loaded machine, for at most 0.55 CPU-seconds on all workers.

Only a block of up to 8 KB before compression travels with the worker's reply, which no throttle charges. Untried: a
frame for each column, and sending a small table's strings once in place of once for each worker.

## Printing without objects

`COPY TO` made an array for each value, and escaped it byte by byte into a checked buffer. Values now go straight into the line, which is searched
for special bytes a word at a time. 8M rows like q03's went into `psql`, with the coordinator, two workers and the client on two cores of a busy machine.
The four warm runs took 8.0 to 10.1 s before, and 6.4 to 8.6 s after; the versions did not alternate.

That is far from 5M rows a second. One thread still prints all rows, and has about two thirds of the coordinator's 0.46 CPU-µs a row in that setting.
`psql` needs only 0.07. The next step is to print batches on several threads, into whole messages.
