# Bug 2321: a degraded worker that restarts on slower hardware stays degraded

**Open.** It costs the worker's capacity, until the coordinators restart.

**Found by** a model's reading of the manual (K21).

**Cause.** A restarted worker's calibration is ignored while it is degraded, or a restart would hide a failing disk. A failing disk and a slower new one give the same rates.
Comparing the disk's identity would tell them apart for disks, but not for links or CPUs, and was not tried.

**Also open.** A slowed CPU clock, and a disk that is slow only for writes, are not detected, because nothing measures them. They have no test, because both
need a real device.

**Test.** `ReplacedHardwareTest` is an expected failure.
