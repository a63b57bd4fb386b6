# Bug 2316: a dropped user reads the metrics of a cut-off coordinator

**Found by** a model's reading of [the design](../revoked-access.md#the-web-port-without-a-quorum) (K16).

**Symptom.** A user who has logged in to a coordinator's web port, and is dropped while that coordinator is cut off, reads its `/metrics` until the partition ends.

**Cause.** Without a quorum, `/metrics` accepts the logins that the process has confirmed, so that monitoring outlasts an outage.

Two [replaced coordinators](bug-510-replaced-coordinator-votes.md) are a quorum, and served it too.

**Fix.** An acknowledged commit is on all coordinators, or on more workers than a single failure. So without a quorum or a lease, the coordinator asks the workers for their
histories. If all but a single failure answer, and its catalog contains every answer, it has missed no `DROP USER`, and serves all series. Otherwise it serves
only `trivet_quorum`, which keeps alerts working and adds nothing to the public `/ready`. `trivet allow-login` exempts a scraper.

**Cost.** A coordinator that lacks a quorum and two workers, or lags behind them, reports only that gauge to a scraper without an exemption. It receives the same messages whether
the user was dropped or not, so it cannot serve just one of them. Such a scrape sends one more message to each worker. Workers that were added after the cut are not asked; the others
learn of a commit that only those have recorded within a maintenance round.

**Test.** `WebQuorumTest.coordinatorThatMissedARevocationAdmitsOnlyItsScraper` had the expected failure, and now requires that gauge alone.
`workersConfirmAScraperWithoutAQuorum` covers the loss of two coordinators.
