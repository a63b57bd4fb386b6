# Bug 421: a host whose workers return apart may never catch up

**Found by** the tester of the fix of bug 410 (a model).

**Symptom.** Two nearly full workers of one host filled their disks in turn every 12 s, although each one's half fitted.
Both copies stayed on the other host.

**Cause.** Each is given all of the host's sections while the other counts as unwritable.

**Open.** No fix was tried. The fix of bug 410 stays, because the host was `ready` without its copies before.

**Test.** None yet.
