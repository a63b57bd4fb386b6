# Bug 111: a peer's 53200 fails a read without a try of the other replica

**Named by** a developer (a model), in the [unreleased work](../unreleased-work.md).

**It does not happen here.** That tree's `readFromAnyNode` rethrew errors through `PeerCalls.rethrowStatementError`.
This one rethrows only a cancellation, and tries the next replica after any other error.

**Test.** `DiskFailureTest.aReadTriesTheOtherReplicaOfAPeerWithoutMemory` needed no change of the code.
