# Bug 447: the copies for a returned host were throttled

**Found by** the developer of the fix of bug 513 (a model), by reading.

**Symptom.** Two copies on one host were separated at the rate of a move for balance, a quarter of the workers' measured rates,
although the manual exempts them.

**Cause.** The throttle applied to every section with two holders.

**Fix.** It does not apply to a copy that gives a section its second host.

**Cost.** Such copies may take half of a disk's or link's time, like other repairs.

**Test.** `MoveSpaceTest.secondHostGetsItsCopiesWithoutTheThrottle`.

**Unexplained.** In one run of the script of bug 523, a resumed worker was not `ready` after 120 s, and another run took 8 minutes
in place of 2. No logs were kept, and neither repeated. A low measured rate would explain both through this throttle, but that is
a guess. A reading of the fix of bug 513 found no way to lose a verdict for good: the leader repeats it within ten rounds.
