# Records of requests, checked against the promises

A tester (a model) who wrote none of the code recorded about 25 clients on the package of 6c44e315, with three coordinators and four small workers.
Settings were the defaults, except that some statements force plans, spills or timeouts. The host's load average was 32 to over 135 on 32 cores.
The recorder and its checker are not part of this repository. The checker detected all 29 planted errors.

**No record showed lost data or a wrong answer.**

| Run | Requests | Successful | Faults | Alarms |
|---|---|---|---|---|
| 420 s, overlapping faults | 14,573 | 11,489 | 21 | None |
| 540 s, overlapping faults and resizing | 16,914 | 14,820 | 20 | One 57P03, six timeouts or cancellations that took 3 to 6 s, and one 503 of `/ready` |
| 150 s, shutdowns of workers and resizing | 6,272 | 5,829 | 7 | Six deliberate refusals to add a restarting worker |

The second run's alarms came while even a `SET` took seconds, so the overloaded host probably caused them. That is unproven; the third run did not repeat them.
The faults had 26 kinds, among them power losses of all nodes. Only 7 began during another. Another tester's records of 99bb1f91, with 76,000 requests
and 133 faults, found bugs [3460](bugs/bug-3460-stalled-spool-ignores-the-timeout.md) and [3461](bugs/bug-3461-complete-export-reports-a-failure.md).

| Coverage | Promises |
|---|---|
| Checked | Exact answers; atomic and durable commits; snapshots and conflicts; one failure's effect; timeouts; labels; the result cache and materialized views; `AS OF`; exports; audit rows |
| Partly: a few fixed cases, or only outcomes | SQL semantics, grants and row filters, limits by role, file formats, S3 (a mock), spills, repair and recovery times, minutes of retention, restored rows, resizing, drivers, monitoring |
| Not checked: they need an idle host or large data | Speed, the choice of plans, scheduling and fairness |
| Not checked: they would refuse the other clients | The limits on sessions, queues and logins |
| Not checked: they lie outside one running cluster | Installation, upgrades, offline copies, foreign directories, the web page in a browser |
| Not checked: not set up | TLS and node credentials, racks, a coordinator's shutdown, wrong clocks, the types of `trivet load --create`, and the loader's timeout |

The checker does not read back the failed writes of the join client, compare restored roles and grants, or judge the load ids that remain after all tables are dropped.
