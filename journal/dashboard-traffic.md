# Dashboard traffic

**Problem.** The target has 3,000 tiles an hour and a load every 30 s, and no benchmark sent either.

## Design

- The 30 tiles were written before any plan of them was read. They include distinct counts, windows, outer joins and a CTE.
- A repeat was first a uniform draw from the earlier arrivals. That is a Polya urn, in which the first few texts dominate
  a whole run. Repeats now follow the same distribution as new texts.
- One arrival in five has a new text, so a result cache cannot bring the 95th percentile below the 75th of uncached tiles.
- Each tile filters on weeks, so DuckDB skips most row groups. Verifying 233 tiles took 17 s, and no merge query was needed.

## Results

`real-node-2` at a sixteenth of its data, memory and rates, with its seek time: scale factor 7.8, buffer cache on. All processes
shared three cores, where the model has two, and other work ran on them too. The ad hoc queries are the same 16 arrivals at 40 an hour,
half from `workload/reports`, so their 95th percentile is the longest wait. Each row is one run with 38 loads, in measured seconds.

| Run | Traffic | Median | 95th percentile |
|---|---|---|---|
| 1 | Ad hoc alone, idle time skipped | 1.51 | 3.55 |
| 2 | Ad hoc beside tiles, 9 minutes | 1.27 | 3.26 |
| 2 | All 923 tiles | 0.026 | 0.192 |
| 2 | 191 with a new text | 0.059 | 0.287 |
| 2 | 429 repeats after a load | 0.030 | 0.179 |
| 2 | 303 other repeats | 0.007 | 0.015 |
| 3 | Ad hoc alone, idle time skipped | 1.33 | 4.14 |

Seeks limit the tiles. Nearly all that took over 0.18 s read from disk. The 42 cache misses among them averaged 0.28 s, with
0.002 s in the queue, 0.04 s of CPU and 1.2 MB, which the disks transfer in 0.03 s. With the buffer cache off, a tile alone takes 0.08 to 1.09 s.

Wrong guess: the result cache is not what meets the target here. An earlier run without it, beside 160 ad hoc queries an hour, had
a median of 0.036 s and a 95th percentile of 0.102 s over 233 tiles. Its buffer cache already held the last week.

`trivet benchmark age` on that cluster, with 5,000 loads in 13 minutes and q01, q03, q05, q09 and q10, gave 1.02 times the fresh
time and 0.86 times the reloaded one. Builds ran during the later two timings, so this shows only that no large slowdown exists.
