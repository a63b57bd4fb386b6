# Bug 2105: a query waited behind another user's limit

**Found by.** Independent testers, which are models.

**Symptom.** Two users sent the same query within milliseconds. One was at its `max_running_queries`, and the other waited until its
timeout.

**Cause.** `RunningComputations` tested whether the first query was queued only on arrival, when it could still be planning.

**Fix.** The waiter tests the phase every 20 ms, and runs its own query once that of another user is queued.

**Test.** `ConcurrentReuseTest.waitEndsOnceTheQueryOfAnotherUserIsQueued`.

**Cost.** None: the end of the first query still wakes the waiter at once.
