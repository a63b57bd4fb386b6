# Bug 67: a flipped bit in `raft-meta.conf` prevented a start

**Found by** the durability tester (a model).

**Symptom.** The coordinator exited, and blamed its correct `coordinators` setting.

**Cause.** Ratis stores the members without a checksum.

**Fix.** Each start deletes that file. The configured members are compared with `member-state`, which has a checksum;
[bug 108](bug-108-corrupt-term-or-vote.md) gives its cost.

**Test.** `MemberStorageTest.corruptMembersFilesDoNotChangeTheGroup`. The script fails at 259d100 and passes now.
