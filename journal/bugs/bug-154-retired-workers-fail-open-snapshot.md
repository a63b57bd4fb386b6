# Bug 154: retired workers failed an open snapshot

**Found by** the operator tester (a model).

**Symptom.** Two of four workers were retired and stopped during a `REPEATABLE READ` transaction. Its next read failed
with 58000, although every section had two copies.

**Cause.** A snapshot read only from its own replica maps, and loaded only into its own placement.

**Fix.** Each statement of such a transaction takes the current placement, and the current map of each load that is
still live (`FixedSnapshots.followMoves`). That also gives it the substitutes of a lost worker. A load that has been
merged or dropped since does not move, so its workers stay `retiring` until the transaction ends.

**What failed.** At first every open snapshot kept its workers `retiring`. That was safe, but `retire-worker` then
waited for any idle transaction, and the tester's script waited with it.

**Cost.** After another commit, each statement of such a transaction copies the lists of loads.

**Test.** `StorageAvailabilityTest.repeatableReadOutlivesAllWorkersOfItsSnapshot`.
