# Bug 52: a missing snapshot on the leader blocked an empty follower

**Found by** the durability tester (a model).

**Symptom.** The follower stayed `catching_up`, and the leader used a whole core.

**Cause.** The leader checked its snapshot only when a follower reported a wrong digest. Ratis repeats a local read
error without a pause.

**Fix.** `RaftRpc.handleException` sees both errors. It has the snapshot rewritten from memory, and starts a new term,
whose first entry triggers that. Each failed attempt now pauses for 10 ms.

**What failed.** The first version started a term after every failed attempt. On a saturated machine each term ended
before its first entry was committed, and the test timed out. Now only the first attempt does.

**Cost.** One election, where a corrupt snapshot used to restart the member.

**Test.** `MemberStorageTest.emptyFollowerCatchesUpAlthoughTheLeadersSnapshotIsMissing`. The script fails at 259d100 and
passes now.
