# Bug 720: a stale address readmitted a replaced coordinator

**Found by** the tester of the operator's tools (a model).

**Symptom.** A hung follower's host name moved to its replacement. When the old process resumed, its peers admitted it
and locked out the replacement. It could then vote without the replacement's entries.

**Cause.** The fix of [bug 563](bug-563-duplicate-stops-the-original.md) dials the configured address, but a dial used
the previous lookup.

**Fix.** A dial waits for its own lookup, and the JVM caches a result for 1 s in place of 30 s. A name server can be out
of date too, so a process that any node has refused also restarts its Raft member, and abstains until all other
coordinators have answered.

**Cost.** A slow name server delays a dial by up to 0.5 s. An original that a duplicate has displaced needs both other
coordinators in order to rejoin.

**What remained.** A node whose name server was down or out of date still admitted the old process at the configured address.
With [the third witness](../third-witness.md), a replacement is permanent.

**Clocks.** That failed if the successor's clock showed a time before its predecessor's start, because the incarnations ordered the processes.
An outdated lookup could then even end the successor permanently. Now each process asks the other coordinators, at its first contact, which
processes they have seen with its node id. The one at the configured address replaces only those. A coordinator that runs alone has no
vote to lose, and keeps the order of the clocks. A replacement can become permanent a heartbeat later than before.

**Test.** `NodeIdentityTest.dialUsesTheResultOfItsOwnLookup` and
`ReplacedCoordinatorTest`: `readmittedProcessAbstainsUntilAllOthersHaveAnswered`, `replacedProcessIsRefusedAtAnOutdatedAddress` and
`processAtTheAddressDoesNotReplaceALaterOneWithALowerIncarnation`. The last two replace the expected failure `SuccessorClockTest`.
