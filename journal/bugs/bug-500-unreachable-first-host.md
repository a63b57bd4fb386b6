# Bug 500: an unreachable first host delayed each load by 70 s

**Found by** the clients tester (a model).

**Symptom.** If the first of three hosts dropped TCP handshakes, `trivet load` waited 70 s for it.

**Cause.** The first fix of [bug 342](bug-342-shared-connect-timeout.md) had enlarged the one timeout that pgjdbc spends
on all hosts.

**Fix.** The final fix of that bug, with its test.
