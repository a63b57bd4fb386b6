# Running small buckets together

## Problem

On `siltmark-240`, q10 spent 0.57 CPU-seconds on 1,920 tables of 26 rows. With its two scans and the operators between them,
each bucket cost about 1.1 ms however few rows it had. That code runs eight times a query in each JVM, so it is neither
optimized nor cached.

## Options

| Option | Why not, or why |
|---|---|
| Cheaper code for a bucket | The cost is spread over hundreds of methods. |
| One table for all of a task's buckets, as another join method | A wrong estimate would make it as large as the task's data. |
| **A group size for each loop** | Chosen. The search is unchanged, and stored row counts bound the damage of a wrong estimate. |

A group has at most 1.5 million stored rows of a table, and estimated hash tables of 1 MB or 1/32 of the memory.
Buckets of real size therefore still run alone, and the gain there is limited to joins of small tables.

A group's runtime filter lists the keys of all its buckets, so it would skip fewer pages. A page is now tested only against the keys
of its own bucket. That also applies to the filters of late lookups, which cross the cluster.

## Result

CPU milliseconds of all operators, on eight workers of 48 MB at scale factor 1 with the cache on. They shared four vCPUs of a
loaded machine. Each figure is the median of five alternating runs, with the worst in parentheses. The JVMs were still compiling,
which favors the change. Nothing was measured on 240 workers.

| Query | One bucket at a time | Groups |
|---|---|---|
| q01 | 349 (454) | 295 (360) |
| q03 | 165 (267) | 105 (151) |
| q04 | 578 (765) | 538 (619) |
| q06 | 278 (317) | 237 (280) |
| q08 | 222 (327) | 165 (205) |
| q09 | 381 (513) | 297 (336) |
| q10 | 185 (191) | 122 (159) |
