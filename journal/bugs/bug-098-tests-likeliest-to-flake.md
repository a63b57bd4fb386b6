# Bug 98: four tests could fail now and then

**Found by** the reviewer (a model), by reading.

**Claim.** `QueryRecoveryTest`, the failure timeout of `ClusterFixture`, `CancellationTest` and
`TransportTest.calibrationMeasuresThrottledRates` depend on timing.

**So far.** All passed in one full run on 32 cores at load averages of 40 to 230, with a raised scheduling priority.
At ec874277 they passed 19 more runs at normal priority, at load averages of 20 to 133, together with
`MemberStorageTest`, which had timed out once on 2 cores. Nothing was changed.
