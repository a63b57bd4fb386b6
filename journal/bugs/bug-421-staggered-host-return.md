# Bug 421: a host whose workers returned apart never caught up

**Found by** the tester of the fix of bug 410 (a model).

**Symptom.** Two nearly full workers of one host filled their disks in turn every 12 s, although each one's half fitted.
Both copies stayed on the other host.

**Cause.** A repair ignored free space, and one request held a worker's own sections and those for which it was a
substitute. It failed as a whole. Each worker was then given all of the host's sections while the other counted as unwritable.

**Fix.** A round's repairs take at most 80% of a worker's free space, and later rounds take the rest. A section that fits no
round is tried alone. A worker's own buckets, of all loads, come before those of others, and have requests of their own.
The repair of pinned loads has the same limit.

**Cost.** A repair that fills a disk takes several rounds and files.

**Test.** `MoveSpaceTest.hostGetsItsCopiesIfItsWorkersReturnOneAfterTheOther`.
