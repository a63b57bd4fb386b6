# Bug 66: "the catalog is empty" outlasted its remedy

**Found by** the operator tester (a model).

**Symptom.** After the foreign worker was emptied, logins failed until the leader restarted.

**Cause.** Nothing cleared `RaftMember.refusal`, and it also refused the entry that initializes the catalog.

**Fix.** The refusal applies only to reads of an empty catalog, and a round that finds no used worker clears it. There
is no cost.

**Test.** `CoordinatorStateTest.newClusterNamesWhatItWaitsForAndStartsOnceTheWorkersAreEmpty`. The script fails at
259d100 and passes now.
