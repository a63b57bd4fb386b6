# Bug 291: an earlier pause disabled the detection of stalls

**Found by** the core tester (a model).

**Symptom.** After one worker had paused for 4 s during a query, queries waited 6 to 7 s for any frozen worker, even a minute later.

**Cause.** The stall timeout is twice the longest recent delay of a single ping. That delay had no bound, and decayed only while queries ran.

**Fix.** It counts as at most 2 s, and decays on an idle coordinator too.

**Cost.** A worker that regularly pauses for over 4 s restarts the running queries each time.

**Test.** `PingTrackerTest.longPauseRaisesTheTimeoutOnlyToItsMaximum` and `outliersDecayWhileNoQueryRuns`.
