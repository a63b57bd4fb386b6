# Bug 3830: a calibration could take minutes on a link that slowed down

**Found by** a full CI run on a busy host, in which `trivet cluster throttle on` got no reply in 60 s, in the set-up of `ClusterCommandTest`.

**Cause, inferred.** `LinkCalibrator` sizes its transfers by the rate so far, up to 128 MB. If a probe is running when the link slows to 2 MB/s, one transfer takes 64 s,
and the next calibration waits for it. The failed cluster's logs were not kept, and 26 repetitions of that set-up took at most 6 s. With a measurement running
during the switch, the command took up to 17 s, which a disk's calibration can explain too. The 60 s were not reproduced.

**Fix.** A transfer sends no more frames after 2 s, and its time is extrapolated.

**Test.** `LinkCalibratorTest.aLargeTransferOnASlowLinkIsExtrapolated`. It calls a new method, so it was not seen failing.
