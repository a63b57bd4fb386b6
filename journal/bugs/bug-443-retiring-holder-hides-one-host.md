# Bug 443: two copies on one host went unnoticed if one holder was retiring

**Found by** a review of the fix of bug 410 (model-labelled).

**Symptom.** On the model of `MoveSpaceTest`, a nearly full host was `ready`, although both copies of some sections stayed
on the other host.

**Cause.** The placement has no host for a retiring worker, so three tests for a shared host skipped its sections: that of
committed loads, of pinned loads and of unsealed loads.

**Fix.** All three use `HostSeparation`, which takes that host from the membership.

**Cost.** Such a move may now use the reserve of its target.

**Test.** `MoveSpaceTest.secondHostGetsItsCopiesAlthoughAHolderIsRetiring`.
