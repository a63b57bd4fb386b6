# Bug 581: a duplicate coordinator could still stop the original

**Found by** a tester of the fix of bug 563 (a model).

**Symptom.** The original refused its clients, as in [bug 563](bug-563-duplicate-stops-the-original.md), in most runs
with several restarts.

**Cause.** The peer dialed the configured address once, and the duplicate's own dial could take that session first. By
reading, another node's outdated list could also mark the original as replaced again. The refusal outlasted the peer.

**Fix.** During that dial the peer closes other connections of the node id. That alone still failed in one of four runs.
So it also dials at each refusal, until another process has answered three times. A refusal ends when its node cannot be
reached.

**Cost.** A true replacement loses three connections to each node when its predecessor resumes. A node whose configured
address for a coordinator is unreachable stays without a connection to it while a replaced process runs.

**Test.** In `ReplacedCoordinatorTest`, `duplicateCannotConnectWhileTheConfiguredAddressIsDialed` and
`refusalEndsWithTheRefusingNode` fail without the fix. Only the scripts cover the repeated dial.

**Later.** [The third witness](../third-witness.md) replaced the redial by a connection of its own.
