# The reproduction scripts on this round's package

Independent testers wrote 115 scripts, each of which shows one numbered bug on unchanged processes. They are not part of this
repository. A tester (a model) who wrote none of the fixes ran them on the output of `./trivet package`, with the result cache off.
Up to 11 ran at once on 10 to 16 shared cores, and the host's load average was mostly 120 to 200 on 32 cores.

**No script showed lost data, a wrong answer or a crash.**

| Kind | Commit | Scripts | Pass unchanged | Pass adapted | Not run |
|---|---|---|---|---|---|
| Loss | b1dd4ea5 | 28 | 28 | | |
| Wrong answer | b1dd4ea5 | 14 | 14 | | |
| Crash | b1dd4ea5 | 35 | 34 | | 1 |
| Other promises | b1dd4ea5; bugs 811 to 813 and the adapted copy at d1bbaf5b | 30 | 29 | 1 | |
| Speed | d1bbaf5b | 8 | 8 | | |
| Loss, second run | d1bbaf5b | 28 | 27 | 1 | |
| Wrong answer, second run | d1bbaf5b | 14 | 14 | | |

## Failures and adaptations

| Bug | Result | Cause | Then |
|---|---|---|---|
| 68 | Fails: 5 of 5 files remain 100 s after `DROP TABLE`. Its control, without the trigger, fails alike. | A dropped table is now kept for 24 hours. | A copy that first sets `trivet.retention = 0` passes. |
| 5 | Passes at b1dd4ea5. The set-up of the second run failed, because it expects exactly one data file. | The query history stores a load every 30 s, which races with the set-up. This is inferred: the failed cluster was not kept, but in a new one a second file appeared 8 s after the only load. | A copy that first sets `trivet.query_history_retention = 0` passes. |
| 6 (readable section), 7 (other rows), 21 | The set-up of the second run failed with `Address already in use`. | Another job used the same ports. | They pass unchanged on free ports. |
| 41 (240 workers) | Not run: it needs 45 GB of memory. | | The script of bug 41 with text files passes. |

Each copy adds one statement, which restores the behavior of earlier releases, and keeps every check and timeout. The copies were
not run on the code before the fixes, which lacks both settings.

## Small margins

The script of bug 812 passed with a slowest join of 0.67 s, against a limit of about 0.8 s. That is 12 times the idle median;
see [bug 940](bugs/bug-812-large-result-starves-joins.md).

## After the fixes since ded4da57

At ed7b5aa7, 199 scripts of losses, wrong answers, crashes, security and other promises ran unchanged, five at a time, at load averages of 100 to 700. 197 passed.
Those of bugs 28, 29, 43 and 41 on 240 workers were left out for their memory.

| Bug | Result | Then |
|---|---|---|
| 5 | Its set-up found a second data file, probably the history's, after a slow start. | It passed when run again. |
| 811 | A `COPY` beside a CPU-bound query took 10.1 times its idle time; the limit is 8. | It passed at 5b79bad1 on a quiet host. |

At 6c44e315, all 203 of those kinds passed unchanged, six at a time, the four large ones included. At 5d2bb208, the set-up of bug 6's script for a
readable section had found more data files than it expects, as that of bug 5 did.
