# Bug 341: a follower that is cut off only from the leader refuses its clients

**Found by** the record tester (a model).

**Symptom.** It gives 57P03 although it reaches the third coordinator. No answer is wrong.

**Cause.** It receives no entries, while the leader keeps its quorum with the third.

**Open.** Serving would need a relay of Raft's messages, or a transfer of leadership to the third coordinator. Neither
was tried.

**Test.** `CoordinatorLinkFailureTest` is expected to fail.
