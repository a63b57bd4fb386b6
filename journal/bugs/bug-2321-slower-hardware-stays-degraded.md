# Bug 2321: a degraded worker that restarts on slower hardware stayed degraded (open in part)

**Found by** a model's reading of the manual (K21).

**Symptom.** After its failing hardware was replaced by a slower model than its peers', a worker got no work until the coordinators restarted.

**Cause.** A restarted worker's calibration was ignored while it was degraded, or a restart would hide a failing disk.

**Fix.** A restart alone does not speed up failing hardware. `ResourceMonitor` accepts a calibration at over twice the highest rate that the worker had while it was
degraded, and over a tenth of the median. The worker is then slow by its profile, and is degraded again if it falls below that calibration.

**Cost.** Hardware whose rate varies that much can end its verdict by a restart, until it slows again.

**Still open.** New hardware that is about as slow as the failing one gives the same reports, so no rule on rates can tell them apart.
A disk's identity could, but links and CPUs have none. A slowed CPU clock, and a disk that is slow only for writes, are not detected, because nothing
measures them. They have no test, because both need a real device.

**Test.** `ReplacedHardwareTest`, whose `workerRecoversOnHardwareAsSlowAsTheDegradedOne` is the expected failure.
