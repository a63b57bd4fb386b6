# Bug 581: a duplicate coordinator could still stop the original

**Found by** a tester of the fix of bug 563 (a model).

**Symptom.** The original refused its clients, as in [bug 563](bug-563-duplicate-stops-the-original.md), in most runs
with several restarts.

**Cause.** The peer dialed the configured address once, and the duplicate's own dial could take that session first.

**Fix.** During that dial the peer closes other connections of the node id. A failed dial is repeated at the next
refusal.

**Cost.** A node whose configured address for a coordinator is unreachable stays without a connection to it while a
replaced process runs.

**Test.** `ReplacedCoordinatorTest.duplicateCannotConnectWhileTheConfiguredAddressIsDialed` fails without the fix.
