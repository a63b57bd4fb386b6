# Bug 1283: the calibrated rate of a tunneled link is a third of its capacity

**Open.** Its effect on queries was not measured.

**Symptom.** [On 24 machines](../terabyte.md) with the throttles off, newly started workers calibrated their links at 120 to 224 MB/s.
All-to-all TCP carried 216 to 585 MB/s. With the throttles on they reported the throttle's 600 MB/s, also after exchanges that the tunnels limited.

**Cause.** The second figure is by design: `LinkCalibrator` trusts a throttle's busy time. The first was not examined. The calibration sends at most
16 MB over one connection with a round trip of 2 ms or more, from a cold JVM.
