# Bug 2060: a refresh took the session's load label

**Symptom.** After a labeled load and a `REFRESH` in one transaction, `withdraw_load` failed with 42501, and a true retry
with 42710. An independent tester, which is a model, found it.

**Cause.** The label was omitted for a materialized view, but not for the internal table of its state.

**Fix.** It is omitted for every internal table.

**Test.** `RefreshContextTest.stateOfAViewJoinsNoLoadLabel`.

**Cost.** None.
