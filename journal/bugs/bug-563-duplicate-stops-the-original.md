# Bug 563: a duplicate coordinator stopped the original

**Found by** the tester (a model) who tried to break the fix of bug 510. No release had it.

**Symptom.** If an accidental duplicate dialed a restarted peer first, the original refused all clients.

**Cause.** The peer took the duplicate for a replacement, and had no cause to dial the configured address.

**Fix.** When a node first refuses a process, it closes its connection to that node id and dials the configured address.
A refusal no longer counts once the refusing node is connected.

**Cost.** A true replacement loses one connection when its predecessor resumes. A node that still has the old address
admits the predecessor.

**Test.** `ReplacedCoordinatorTest.originalIsAdmittedAgainAfterADuplicateHasDisplacedIt`. The tester's script passes.

**Later.** [The third witness](../third-witness.md) replaced the redial by a connection of its own.
