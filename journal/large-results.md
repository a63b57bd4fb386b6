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
