# Bug 2275: an older `REFRESH ... WITH NO DATA` replaced a newer refresh

**Found by.** Independent testers, which are models.

**Symptom.** A transaction ran `REFRESH ... WITH NO DATA`, a later `REFRESH` was acknowledged, and the commit of the first left the view
unpopulated.

**Cause.** A refresh that found no change committed nothing, so the catalog did not know its snapshot.

**Fix.** It now commits a `RefreshView` with the id of the last refresh and its own snapshot version, which keeps the rows. An older refresh
is then superseded. In the other order, the confirmation fails with 40001. A new id was rejected, because two refreshes that find no change
would conflict.

**Test.** `DerivedPlanTest.olderRefreshWithNoDataDoesNotReplaceOneThatFoundNoChange`, and the two tests after it.

**Cost.** One catalog commit for a refresh that finds no change.
