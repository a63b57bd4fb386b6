# Bug 46: the leader's stalled disk blocked every commit

**Found by** the durability tester (a model).

**Symptom.** An `INSERT` on a healthy follower failed after 126 s. The leader stayed `ready`.

**Cause.** Ratis commits nothing that the leader has not synced, and its heartbeats need no disk.

**Fix.** A leader resigns if for 6 s it has not synced an entry that a quorum of followers has. Disks that are all slow
therefore cause no election. It resigns by sending no request for 6 s, because Ratis's step-down needs a monitor that a
stalled write can hold.

**Cost.** A leader whose sync alone takes over 6 s loses its term.

**Test.** `MemberStorageTest.leaderWithAStalledDiskIsReplaced`. The script fails at 259d100 and passes now.
