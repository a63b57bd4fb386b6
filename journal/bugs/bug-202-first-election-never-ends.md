# Bug 202: starting coordinators elected no leader while replies took over 200 ms

**Found by** a developer (a model), after `MemberStorageTest` timed out once on two saturated cores.

**Symptom.** Three restarted members logged no error, and a read had no quorum for two minutes. About 90 repetitions of
that start did not show it again, so it is not certain that the cause below was that run's.

**Cause.** The first election starts after 20 to 200 ms. Ratis uses the same timeout to wait for the replies, and keeps
it until a round is rejected. Rounds that only time out repeat for ever.

**Fix.** A member that has had no leader one election timeout after it stopped abstaining sends no request for another
one. Ratis takes that as a rejection, and changes to its regular timeout. Such a start takes 1 to 2 s longer.

**What failed.** The first guess was that a canceled request aborts the voter's comparison of histories. A test for
that passed without any change.

**Test.** `MemberStorageTest.firstLeaderIsElectedAlthoughRepliesAreSlow` timed out in 4 of 4 runs without the fix.
