# Bug 3040: a coordinator that was declared gone formed a quorum with a replaced one

**Found by** an independent tester (a model).

**Symptom.** Two coordinators are cut off, but run. The operator replaces one, and declares the other gone. When the second one reaches the workers again, it answers from the old catalog
and acknowledges commits. The workers record those, so the cluster then fails with 55000.

**Cause.** The workers refuse only the replaced process, and grant a lease to the other. That one never learned of the replacement: it fetched the list of replaced processes only from
coordinators, and a worker announces its list only when it grows.

**Fix.** A grant counts only once the grantor's list has been fetched over the same connection. A snapshot remembers the processes that have confirmed it, and fails if one of them is
replaced when its lease is checked, because the grant may arrive after the read.

By reading, the old pair's elections can also give the gone coordinator the highest term, with which it could lead the others and replace their entries. `HistoryGuard` protected only the
entries from before a start. It now refuses such a candidate, and an append over any applied catalog entry.

**Test.** `ReplacedCoordinatorTest.goneCoordinatorServesNothingWithAReplacedProcess`, `CoordinatorLeaseTest.grantsThatRevealAReplacedQuorumConfirmNoSnapshotOfIt` and
`HistoryGuardTest.peerOfALaterTermReplacesNoEntryAppliedSinceTheStart`. The tester's script passes, also when all links return at once.

**Cost.** One message for each new connection of a coordinator to a worker. A statement gets 57P03 if a coordinator restarts while the statement waits for a lease.
