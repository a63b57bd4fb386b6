# Bug 1283: the calibrated rate of a tunneled link is a third of its capacity

**Fixed on loopback; not measured on a tunnel again.** Its effect on queries was not measured.

**Symptom.** [On 24 machines](../terabyte.md) with the throttles off, newly started workers calibrated their links at 120 to 224 MB/s.
All-to-all TCP carried 216 to 585 MB/s. With the throttles on they reported the throttle's 600 MB/s, also after exchanges that the tunnels limited.

**Cause.** The second figure is by design: `LinkCalibrator` trusts a throttle's busy time. The first is cold code: transfers ended
at 16 MB, long before their 0.1 s. Two unthrottled workers on loopback calibrated 354 and 381 MB/s at their start, and 919 and 1,063 MB/s
at the sixth repetition. A tunnel may also carry less on one connection than on many, which the calibration still cannot see.

**Fix.** Transfers grow to 128 MB and repeat for 0.8 s. `LinkCalibratorTest` runs that on simulated links.

| Two new workers on a busy host, five starts that alternate with the first row | MB/s | Largest ratio between the two |
|---|---|---|
| Before (ten starts) | 361 to 595 | 1.3 |
| Repeat while the rate rises | 970 to 2,466 | 2.3 |
| **Repeat for 0.8 s** | 878 to 1,351 | 1.1 |

The second row failed: one worker went on after its peer had ended, and measured one direction alone. The planner would take its peer for slow.
After five more calibrations the chosen version gave 1,443 and 1,518 MB/s, so the first is still up to 40% low.
