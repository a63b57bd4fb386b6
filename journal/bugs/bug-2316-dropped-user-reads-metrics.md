# Bug 2316: a dropped user reads the metrics of a cut-off coordinator

**Open.** The metrics hold no rows and no SQL text.

**Found by** a model's reading of [the design](../revoked-access.md#the-web-port-without-a-quorum) (K16).

**Symptom.** A user who has logged in to a coordinator's web port, and is dropped while that coordinator is cut off, reads its `/metrics` until the partition ends.

**Cause.** Without a quorum, `/metrics` accepts the logins that the process has confirmed, so that monitoring outlasts an outage.

**No fix keeps both.** The coordinator receives the same messages whether the user was dropped or not, so it must serve both or neither.
A time limit would end the metrics of a long outage, and still serve the dropped user until then.

**Test.** `WebQuorumTest.coordinatorThatMissedARevocationAdmitsOnlyItsScraper` has the expected failure.
