# Bug 3150: a coordinator's calls to itself reached another process

**Found by** a developer (a model), while reading the code for [bug 3042](bug-3042-rebooted-machine-locks-out-its-successor.md).

**Symptom.** A duplicate took over the session that the coordinator at the configured address has with itself, so each answered the other's calls to itself.
No wrong answer was seen.

**Cause.** A coordinator dialed its own node id at the configured address, and the fence checks only other node ids.

**Fix.** It dials the socket on which it listens, as a worker does.

**Test.** `RebootedCoordinatorTest.callToTheOwnNodeIdStaysInTheProcess`.

**Cost.** None.
