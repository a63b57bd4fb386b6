# Bug 444: a host was `ready` while the coordinator of an open load was silent

**Found by** a review of the fix of bug 253 (model-labelled).

**Symptom.** A transaction had both copies of its load on one host. The other host returned while the leader's polls of that
transaction's coordinator failed, and was `ready` without a copy. A rolling restart would then have failed the commit.

**Cause.** An unanswered poll counted as a report of no pinned loads.

**Fix.** With several hosts, no member becomes `ready` while a silent coordinator has a running load in the catalog, other
than a merge. Workers that are `ready` stay so.

**Cost.** If a coordinator dies during a load and stays down, a returned worker is `catching_up` until the lease ends, for up to 60 s.

**Test.** `OpenLoadHostRestartTest.hostIsNotReadyWhileTheCoordinatorOfALoadIsSilent`.
