# Sharing by weight

Admission ordered all queries by remaining work with aging, so one user's aged backlog came before everyone's new queries. The goal: beside 100
heavy queries, another user's 95th percentile grows at most 2.5 times. **No run has met it yet.**

Users are ordered by weighted fair queueing, and one user's queries as before, so traffic of one user does not change. Time slices between
users were not built: each change of rank costs a message to every worker.

`trivet benchmark fairness --profile small-5 --scale-factor 0.3`, with all eight nodes and the client on three cores of a busy machine:

| Design | Queries on each side | Median alone, beside | 95th percentile alone, beside | Growth |
|---|---|---|---|---|
| Credit never negative; JVMs cold | 24 | 0.82, 2.06 s | 1.93, 4.87 s | 2.53 |
| The same, warm | 24 | 0.72, 1.09 s | 1.79, 4.69 s | 2.62 |
| A backlog's user may owe one typical query (`--runs 3 --warmups 3`) | 36 | 0.71, 0.92 s | 1.80, 5.66 s | 3.15 |

The first design was guessed to bound a wait at twice the query's time. It allows three times: the analyst gains half a second of credit each
second, and the backlog is not charged. The history showed no time in the queue, so ranks caused the wait.

In the last run, the slowest query of passes 2 and 3 grew 1.32 and 1.24 times. Pass 1 had two outliers, of 5.7 and 12.4 s for queries of 0.7 and 0.8 s,
while the backlog advanced at its usual rate. Their cause is unknown: a full test run had just begun on the same cores, and
[bug 1340](bugs/bug-1340-history-columns.md) lost their plans. One candidate is a predicted time that contention had inflated beyond the backlog's older
predictions. If a quiet machine shows them too, compare `queued_seconds` and the prediction in `plan`, and try a larger debt.
