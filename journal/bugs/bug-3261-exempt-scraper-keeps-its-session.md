# Bug 3261: the exemption of a scraper kept its SQL sessions working

**Found by** an independent tester (a model). The fix of bug 510 caused it, and no release has it.

**Symptom.** After `trivet allow-login`, an ordinary user's open session read `pg_stat_activity` on a coordinator without a lease, even if the user had been dropped.

**Cause.** Only the login required a superuser.

**Fix.** Each statement does too.

**Test.** `ReplacedPairTest.exemptionOfAScraperKeepsNoSessionWorking`.

**Cost.** None.
