# Bug 1140: healthy workers are degraded on a saturated host

**Status.** Fixed. No release has the bug.

**Symptom.** On `siltmark-240` on an overloaded host, 16 healthy workers were degraded for their disks and 2 for their links, each
verdict for 2 to 12 s. One coordinator gave 16 verdicts within 6 ms, another gave 7, and the third none. All 12 answers were right.

**A wrong guess.** Switching the throttles on cannot explain the first 16 verdicts. They came 168 s after the benchmark's start, and
the steps up to the end of the load took at least 172 s. So the throttles were still off. The other 7 came at 177 and 182 s.

**Evidence.** 24 workers and 3 coordinators ran loads and queries on 4 cores of a host with a load average of 60 to 110, mostly
unthrottled, while their files were evicted from the page cache. A temporary log line recorded 131 comparisons of a subject. The
coordinators often share a probe, so these are not independent.

| Observation | Value |
|---|---|
| Comparisons whose two healthy controls differed by more than 10 times | 43 |
| The largest such difference | 142 times |
| Comparisons whose controls' new and previous rates were all within 30% | 3 |
| Subjects whose probe did not finish in time | 1 |
| The lowest ratio of a subject | 0.46 |
| Verdicts | 0 |

**Probable cause.** Two rules assume less noise than that.

- `DegradationDetector` takes one ratio below 0.1 as conclusive. In one comparison a healthy disk showed 1.4 MB/s while four others
  showed 105 to 361 MB/s. That worker was a control. As a subject it would have been degraded.
- `RateProber.compareRates` gives a subject whose probe is late its previous rate, which is the one that made it a suspect. That
  would explain 16 verdicts at once, half of which ended 2 s later.

A control's low result also makes it the next suspect, so disk probes ran almost continuously for 40 s.

**On an otherwise idle machine** (cb07a39d, `siltmark-240`), the logs had 17 verdicts after the load and one run of the queries. Two more
restarts, each with cold queries, added none.
At 2cd86d88 in the keyed layout there were 143, and again none in two more restarts.

**Further causes**, from reading the code. An unthrottled load gives a disk no sample, so probes alone made its suspects. All suspects
were probed at once, and their links against the same two peers. After queries, each coordinator also had every worker below 0.6 of the
median CPU rate spin every 5 s, although plans use the host's median.

**Fix.** The parts were not measured apart.

| Change | Reason |
|---|---|
| A probe never lowers a reported rate, and changes none of a control | Only real work makes a suspect. |
| A suspect's highest result counts, and the limit falls with the square of the controls' spread | The suspect is the slowest of 240, and the controls are two. |
| At most a thirtieth of the workers at once, each with its own peer | Probes slowed each other. |
| One backoff for all suspects of a resource; refreshes back off to 320 s | Each suspect had its own, so some probe always ran. |
| A load keeps a degraded replica for the failure timeout | A short verdict or a short load no longer loses a copy. |

A first version took the spread over all six control results. In a simulation with a logarithmic deviation of 0.7, it missed a worker
at a hundredth for 60 s, because high outliers counted as noise. The spread now ends at the median.

**Result.** One load of scale factor 30 on `siltmark-240`, at a load average of 250 to 550, logged no verdict and no comparison. The run
ended about 40 s after the load, for lack of memory on the shared machine, so it says little about queries.

**What remained.** A load that outlasted a verdict by the failure timeout still gave up that replica, and then failed if the partner
died. That is [bug 2211](bug-2211-load-fails-with-partner-of-degraded-worker.md).

**Tests.** `DegradationDetectorTest.noiseDegradesNoWorkerAndCausesFewProbes` and `DegradedWorkerTest.loadSurvivesTheLossOfAPartnerRightAfterAVerdict`.
