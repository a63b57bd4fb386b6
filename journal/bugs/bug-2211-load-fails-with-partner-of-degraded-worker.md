# Bug 2211: a load fails when the partner of a degraded worker dies

**Found by** an independent tester, which is a model. It is the remainder of bug 1140.

**Symptom.** A long `COPY` failed with 40001 when one worker was degraded and another was killed later.

**Cause.** The degraded worker discarded the load's rows, and its buckets had one copy until the seal.

**Fix.** The worker keeps its rows, and redirects the writers to a substitute for each bucket. A writer sends its unacknowledged and later batches there.
Before the seal, the substitute fetches the earlier batches from the partner, or else from the degraded worker (`StagedRowTransfer`). Each batch now has its own
sequence number, so the substitute knows what it lacks, and seals the same bytes as the partner.

A verdict during the seal had the same effect, if the partner died before its sections were copied. The load now waits for the degraded worker's seal in that case.

**Rejected.** Continuing to write to the degraded worker slows the load to its rate. Sealing early and beginning another load works only for a coordinator's writer.

**Tests.** `DegradedWorkerTest.redirectedLoadSurvivesTheLossOfAPartner` and `abandonedSealCountsIfThePartnerDies`.

**Cost.** The format of `storage.append_rows` has changed, by one to three bytes for each batch, so the protocol version is 5. A degraded
worker keeps its staged rows until the seal.
