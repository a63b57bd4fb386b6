# Bug 410: a nearly full host was `ready` without its copies

**Found by** the tester of the storage fixes (a model).

**Symptom.** A host that returned 85% full copied nothing, so both copies of new rows stayed on the other host.

**Cause.** The fix of bug 283 treated the separation of two copies on one host as a move for balance.

**Fix.** It counts as a repair, which may use all space and keeps its target `catching_up`.

**Test.** `MoveSpaceTest.secondHostGetsItsCopiesAlthoughTheyUseTheReserve` fails without the fix.
