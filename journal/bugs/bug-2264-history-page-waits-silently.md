# Bug 2264: the history page waited for a minute without a message

**Found by.** Independent testers, which are models.

**Symptom.** With `max_running_queries = 1` and a slow query, or with a frozen coordinator, the page showed nothing for 60 s or more.

**Cause.** The search is a query of its user, and the page had no timer.

**Fix.** After 3 s the page says that it has no answer and why that may be, and after 70 s it gives up. The search still obeys its user's
limits, which it could otherwise be used to evade.

**Test.** `WebPageTest.historySaysThatItsSearchHasNoAnswerYet`, in Chromium.

**Cost.** None.
