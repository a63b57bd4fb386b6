# Bug 116: a cluster that waited for its workers reported a wrong password

**Found by** a developer (a model), in the unreleased work.

**Cause.** The first user is created with the placement, so the lookup found none.

**Fix.** Until then `CatalogSnapshot.findUser` fails with 57P03, "not all workers have registered", for SQL and HTTP
logins. There is no cost.

**Test.** `CoordinatorStateTest.newClusterNamesWhatItWaitsForAndStartsOnceTheWorkersAreEmpty`.
