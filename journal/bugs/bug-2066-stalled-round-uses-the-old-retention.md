# Bug 2066: a stalled round releases by the previous retention

**Found by** an independent tester (a model), on ded4da57.

**Symptom.** While a round waits for a frozen worker, the retention is raised and a table is dropped. The round then releases that table.

**Cause.** The round subtracted the retention of its old snapshot from the current time, and `ReleaseHistory` had no precondition.

**Fix.** The entry requires `SameRetention`: the setting is unchanged, and no table that it releases early was dropped or restored
since. After a rejection the next round plans again.

**Test.** `EarlyReleaseTest`, and `ReleasePlanTest.planIsRejectedAfterItsTableWasRestored`.

**Cost.** A new precondition in the log of catalog format 7.
