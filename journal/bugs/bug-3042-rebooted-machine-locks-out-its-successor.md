# Bug 3042: a replaced coordinator's machine booted again and locked out its successor

**Found by** an independent tester (a model).

**Symptom.** A coordinator was replaced, and its host name moved. When the old machine booted within 30 s, the successor was refused
("another process has replaced") until it was restarted, even after the old machine had stopped. With two replacements, no quorum remained. Nothing was lost.

**Cause.** The rebooted process is newer than the successor, so it counts that among its predecessors. One node's outdated lookup found it at the configured address,
which replaced the successor permanently. The lookup was outdated although the name server was not: [bug 720](bug-720-redial-uses-stale-address.md) limited
the JVM's cache in the command line's process, but a node has a JVM of its own, which kept results for 30 s.

**Fix.** Nodes limit the cache to 1 s too.

**Test.** `NodeProcessTest.lookupIsCachedForOneSecond`.

**Still open.** While a name server returns the old address, the boot looks like a return to that machine, and the successor then needs a restart.
Making a process confirm the address by its own lookup was tried, and undone because it [lost commits](bug-3320-successor-names-no-predecessor.md).
`RebootedCoordinatorTest.outdatedLookupOfAnEmptiedMachineDoesNotEndTheSuccessor` is the expected failure.
