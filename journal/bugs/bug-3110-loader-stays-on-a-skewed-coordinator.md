# Bug 3110: `trivet load` failed on a coordinator with a skewed clock, although its URL listed others

**Found by.** An independent tester (a model), as an observation on the fix of [bug 2471](bug-2471-clock-far-ahead.md).

**Symptom.** If the first coordinator of the URL had a skewed clock, every load sent all its rows and then failed with 57P03. Nothing was stored.

**Cause.** The loader tried the next host only after a failed login. A skewed coordinator admits logins, because it still answers queries, and refuses only the commit.

**Fix.** After its login, the loader calls `trivet.check_clock`. On 57P03 it connects to the remaining hosts, and without one it reports that error at once.

**Test.** `ClockSkewTest.loaderSkipsSkewedCoordinators`.

**Cost.** One round trip for each load. A clock that steps during a load still fails its commit. Other tools and clients still get 57P03, which names the cause.
