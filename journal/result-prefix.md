# The first rows of a table

A SQL editor opens a table with `SELECT * FROM sales` and a row limit of 200 in the Execute message.
Since a result was spooled before its first row was sent, that copied the whole table to the coordinator.
The protocol does not say whether the client will ask for more.

| Option | Verdict |
|---|---|
| Stream from suspended fragments | An idle client would hold workers' memory and its admission. After a failure, another replica returns the rows in another order, so the query could only fail. Not built. |
| Run one bucket at a time | Exact, but a bucket of a large table has millions of rows, and a full fetch would use one worker at a time. Not built. |
| Run with a `LIMIT`; on demand run everything in the same snapshot, and subtract the first rows as a multiset (chosen) | Both runs restart as usual. An idle cursor holds a snapshot and a digest for each of its first rows. |

The prefix is at most 1/32 of the table, so a full fetch pays little for it. With a filter or a join, the
limited run could itself scan everything and double the cost, so those queries still run whole.
If the whole result lacks a row of the prefix, the fetch fails.

A `LIMIT` already stopped its scan, but the scan had by then queued its whole read-ahead budget. A scan below
a `LIMIT` without an order now plans one row group, and then as many ahead as it has finished.

`FirstRowsTest` reads 200 of 120,000 rows on three workers, where a full scan reads 2,020,652 bytes. With the
limited run alone, it read 1,959,740 to 2,020,652 bytes, since the table fits the read-ahead budget. With the
slow start too, it reads 191,781. The planner still prices the limited run as a full scan.
