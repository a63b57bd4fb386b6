# Bug 930: the web page called a committing `INSERT` lost

**Cause.** After 2 s without a reply from a statement's coordinator, the page showed `lost` and said that the statement fails. A
slow coordinator still finishes it, and an entry that a failed one has proposed can still commit. A user who repeated the
statement would store its rows twice.

**Fix.** The state is `unknown`, as in the list of queries, and the text says that a write may be committed and where to check.

**Test.** `WebPageTest.keepsTheQueriesOfASilentCoordinatorAndNamesIt` and `showsOutcomeAsUnknownAfterItsCoordinatorFails`.
