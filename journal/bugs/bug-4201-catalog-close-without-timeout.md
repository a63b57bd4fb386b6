# Bug 4201: the catalog's close had no timeout

**Found by** a model, by reading.

**Symptom.** None was seen. A coordinator's shutdown, or the reopening of its log after a failed write, could wait for ever without a message.

**Cause.** `SegmentedRaftLog.close` of Ratis 3.2.2 joins its cache eviction thread while it holds the lock which that thread may await (RATIS-2719, confirmed in both versions' source).

**Fix.** The close runs on its own thread, with a timeout of 30 s. A shutdown then continues. A failed member stays out of the group until its close ends,
and its log and its clients' errors advise a restart.

**Test.** `MemberCloseTest` blocks the close with the log's lock. It does not produce the deadlock itself.

**Remaining.** The deadlock stays possible, because Ratis is still 3.2.2. The build could not resolve `ratis-metrics-default` 3.3.1, although it found `ratis-server` 3.3.1.
By their commit subjects, RATIS-2605, 2487 and 2499 in 3.3 concern what `FollowerProgress` does in `reviewReply` (heartbeats), `avoidPurgedEntry` and `replaceDeadAppenders`.
Check each against `RatisWorkaroundTest` at the upgrade.
