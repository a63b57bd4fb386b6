# Bug 3042: a replaced coordinator's machine booted again and locked out its successor

**Found by** an independent tester (a model).

**Symptom.** A coordinator was replaced, and its host name moved. When the old machine booted within 30 s, the successor was refused
("another process has replaced") until it was restarted, even after the old machine had stopped. With two replacements, no quorum remained. Nothing was lost.

**Cause.** The rebooted process is newer than the successor, so it counts that among its predecessors. One node's outdated lookup found it at the configured address,
which replaced the successor permanently. The lookup was outdated although the name server was not: [bug 720](bug-720-redial-uses-stale-address.md) limited
the JVM's cache in the command line's process, but a node has a JVM of its own, which kept results for 30 s.

**Fix.** Nodes limit the cache to 1 s too. A name server can be out of date as well, so a process on a used directory names its predecessors only once its own lookup has
found it at the configured address. Until then it only displaces the other process, which is reversible. A successor on an empty directory replaces as promptly as before.

**Test.** `RebootedCoordinatorTest.outdatedLookupDoesNotEndTheSuccessor` and `NodeProcessTest.lookupIsCachedForOneSecond`.

**Cost.** One more connection at each restart of a coordinator. A process on a moved or restored directory replaces its predecessor permanently only once its own lookup is current.

**Still open.** If the lookups of the old machine and of another node both return the old address, they cannot tell the boot from a return to that machine.
The successor then needs a restart. So it does if the old machine boots with an empty directory, and one lookup is out of date.
`outdatedLookupOfAnEmptiedMachineDoesNotEndTheSuccessor` is the expected failure.
