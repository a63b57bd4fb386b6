# Bug 118: one join reached its timeout after a kill

**Found by** the fault check of a3b67e70 (a model), once, on saturated machines: a join of 6 to 10 s with forced mirrors took over 40 s.

**Not reproduced.** A four-table join of 2M rows with a hot key ran on four worker processes of 48 MB, with `materialize_all` and
forced mirrors, on a busy machine. A random worker was killed in each of 30 runs; 13 of the kills fell within the query. All answers were
exact, and the slowest took 1.3 s.

A tester (a model) later saw two statements take 25 to 29 s around a worker's kill under load. That was not reproduced either. Six clients ran
about 8,400 joins, loads and row changes on three coordinators and five workers of 160 or 48 MB, through 34 kills. None failed, and the slowest
took 6.1 s.

A third try ran 1,683 queries with results over 4 MB through 14 kills and freezes of workers. None failed, and the slowest took 5.2 s.

Reading the restart path gave two candidates, neither confirmed. On saturated hosts, three false stalls and a kill make up to five runs of one query.
And `AbortAttempt` is sent once, so a worker that misses it can keep the old attempt's memory until the query ends.

Nothing was changed for it.

An independent tester (a model) tried again on ded4da57, on an overloaded host. Over six kills under load, with mirrors and `materialize_all` among the settings,
the slowest statement took 3.5 s. On 240 workers with four kills, none reached its timeout of 100 s, and the slowest took 49 s.
