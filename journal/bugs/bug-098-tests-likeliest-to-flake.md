# Bug 98: four tests could fail now and then

**Found by** the reviewer (a model), by reading.

**Claim.** `QueryRecoveryTest`, the failure timeout of `ClusterFixture`, `CancellationTest` and
`TransportTest.calibrationMeasuresThrottledRates` depend on timing.

They passed 20 runs at load averages of 20 to 230 on 32 cores, as did `MemberStorageTest`, which had timed out once on 2 cores.
Later runs had 8 of those cores, at load averages of 200 to 700.

| Test | Finding | Change |
|---|---|---|
| `calibrationMeasuresThrottledRates` | It failed, with a disk rate 19% too high. A starved thread can report the whole first third of the completions late, which no estimate from those times can detect. | The disk has a simulated clock. The rates and the 5% are the same, and `DiskQueueTest.calibrationIgnoresABurstAndLateCompletions` covers late completions. |
| `queryRepeatsTheWorkInCorruptTemporaryFiles` | The query could end between two listings of its files. | The victim's link sends only 4 kB for each listing. |
| `CancellationTest` | Its 2 s are the promise itself. | None |
| `ResizeTest.retirementIsGradual…` | It polls for a state that lasts 1.8 s. No run has missed that state. | None: a barrier would stop the copies that the kill is meant to interrupt. |
| `MemberStorageTest`, and the timeouts of `ClusterFixture` | With about 400 runnable threads on the 8 cores, elections timed out, in that `ResizeTest` too. | None: they need a host that runs a thread within its election timeout. |
