# Bug 2180: a refresh gave the view's owner the statements of its caller

**Symptom.** A materialized view of `system.queries` stored the refreshing user's statements. An independent tester, which is
a model, found it.

**Cause.** The refresh took the owner's rights, but the system tables filtered by the session's login.

**Fix.** They filter by the user of `AccessControl`. The refresh also no longer has the session's temporary schema and search
path, which `to_regclass` and `current_schema` saw.

**Test.** `RefreshContextTest.ownerSeesNothingOfTheRefreshingSession`.

**Cost.** A materialized view that looks up a name at run time does so under the default search path.
