# Cancellation and preemption

A sum over `generate_series(1, 10^12)` kept its worker's only carrier thread, so the request that
should have ended it never ran. A regular expression on the planner's sample ignored the timeout,
because the estimator took the cancellation for an evaluation error and tried the next predicate.

| Option | Verdict |
|---|---|
| Platform threads for statements | The kernel would preempt them, but nothing stops one, and threads would grow with queries. Not built. |
| Reply at the timeout and abandon the thread | The work goes on. Not built. |
| Pass a context to every evaluator and rewrite | Changes most signatures of three packages. Not built. |
| A thread-local time slice with a static checkpoint | Chosen. Tight loops charge estimated operations, and read the clock only after 65,536. |

Every rewrite walks expressions through `Expressions.getChildren` or `mapChildren`, so two charges
cover most of the planner. `String.indexOf` is quadratic at worst, and is now called on windows.

Reading the code did not find every loop. Of 42 very large statements with a timeout of 1.5 s, two
had no reply 2 s later: 1,000 `count(DISTINCT)`, in column lookups, and a `regexp_replace` with a 2 MB
replacement. A 2 MB `to_char` template delayed the next query by 2.7 s. All three are now tests. With
a timeout of 6 s, the latest reply of 17 of them then came 0.3 s after it.

Siltmark at scale factor 3, two unthrottled workers on 8 cores, alternating runs:

| | Geometric mean, s | CPU, s |
|---|---|---|
| With the static checkpoints | 0.310, 0.253, 0.269 | 28.9, 27.7, 28.3 |
| With them emptied | 0.283, 0.279, 0.278 | 29.8, 28.8, 29.4 |

## Strict ranks

Three endless queries with short predictions each waited two thirds of the time, and so aged faster
than they were demoted. A new query then stayed queued behind all three. Capping every query's aging
credit would also reorder ordinary traffic, so only a query beyond four times its prediction loses it.

## Small queries

Holding back a part of the memory from large plans would make them spill although no small query
runs. Counting small queries' memory would let a stream of them starve a plan that needs all of it.
So they have their own queue and reserve nothing: six of them need at most 15% of the pool, and its
headroom is 20%.

## A worker that runs nothing

Answering the stall detector's pings on a virtual thread would find it in 2 s, but a carrier that
waits for a saturated disk looks the same. The worker therefore judges itself: a probe thread that has
not run for the failure timeout counts only while the process uses CPU time, and otherwise after ten.
