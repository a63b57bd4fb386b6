# Bug 2723: a copy committed after the loss of a membership and a drop of its source

**Found by** an independent tester (a model).

**Symptom.** `REVOKE role FROM user`, or `NOINHERIT`, failed an open copy that needed that role, but not if its source was then dropped.
ded4da57 has this too.

**Cause.** The fix of bug 2621 checked a dropped object only if the count of revoked grants had changed. A membership is a property of the user.

**Fix.** `PrivilegeUses` always checks a dropped object against the latest roles. The count only decides whether one that is not retained
still has the grants that the transaction saw.

**Test.** `ConcurrentDefinitionTest.refusesCopyAfterTheLossOfAMembershipAndADrop`.

**Cost.** One catalog lookup for each privilege of a write, also if nothing was revoked.
