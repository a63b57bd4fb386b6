# Bug 3002: a stopped coordinator confirmed a paused clock

**Found by** an independent tester (a model), as the lasting form of [bug 3003](bug-3003-resumed-coordinator-uses-its-stopped-clock.md).

**Symptom.** With one coordinator down, another one resumed 40 s behind, and misdated its commits until the first returned.

**Cause.** The stopped coordinator's sample was paused with the local clocks, and agreed with them for ever.

**Fix.** A reading also has the reference's monotonic time. If that has gained a second on the local one, this process was paused, and all earlier samples stop counting. So they do at a
reference's first reading, which cannot rule out a pause. Discarding the sample at every disagreement would make the correct coordinator refuse too.

**Test.** `ClockSkewTest.stoppedCoordinatorBreaksATieButConfirmsNoPausedClock`.

**Cost.** A stopped coordinator's sample no longer breaks a tie once the other two monotonic clocks have drifted a second apart.
