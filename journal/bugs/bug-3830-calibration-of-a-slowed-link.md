# Bug 3830: a calibration could take minutes on a link that slowed down

**Found by** a full CI run on a busy host, in which `trivet cluster throttle on` got no reply in 60 s, in the set-up of `ClusterCommandTest`.

**Cause.** `LinkCalibrator` sizes its transfers by the rate so far, up to 128 MB. If a probe is running when the link slows to 2 MB/s, one transfer takes 64 s,
and the next calibration waits for it. The failed cluster's logs were not kept, so that a probe was running is inferred. An independent tester (a model) got the
same error with a `throttle off` that began 1 s earlier. With the fix, 14 such trials took 3 to 15 s.

**Fix.** A transfer sends no more frames after 2 s, and its time is extrapolated.

**Test.** `LinkCalibratorTest.aLargeTransferOnASlowLinkIsExtrapolated`. It calls a new method, so it was not seen failing.
