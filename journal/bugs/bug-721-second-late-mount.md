# Bug 721: a second late mount hid a load

**Found by** the tester of the operator's tools (a model).

**Symptom.** Each of two workers had once started without its second disk. When both did so again and took a load, the mount
made that load unreadable.

**Cause.** The first repair had left parts below the mount point. The first fix of bug 512 took any part for proof that its disk
was present.

**Fix.** The recorded mount points of bug 512 cover this case. Without a record, a worker now starts from the disks of its newest
incomplete file, and ignores older files that share no disk with them.

**Cost.** Until a repair has ended, loads can also avoid a healthy disk that has only such older files.

**Test.** `LateMountTest.loadAvoidsMountPointsWithThePartsOfAnEarlierAbsence` fails without the fix.

**Superseded** by [disk identity](../disk-identity.md), which replaces these fixes and their tests, and lists what remains.
