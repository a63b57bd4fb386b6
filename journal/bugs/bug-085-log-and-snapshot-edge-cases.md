# Bug 85: a received snapshot, an unreplicated entry and a torn last entry

**Found by** the reviewer (a model), in this journal.

| Claim | Outcome | Test |
|---|---|---|
| A power loss during a snapshot's installation leaves neither it nor the log | Ratis deletes the old files with the last chunk, before any sync. It now gets that chunk's bytes and the end of the transfer as two requests, with a sync between. A crash between its renames still leaves files that do not adjoin. No commit is lost by that, since such a follower lags by over 512 entries; it copies the catalog again. | `RatisWorkaroundTest.receivedSnapshotReplacesNothingUntilItIsSynced`, `MemberStorageTest.followerRecoversFromAnInterruptedInstallation` |
| Ratis can count an entry that is not replicated, and the correction has no test | The correction is unchanged, and each of its rules is now tested. | `RatisWorkaroundTest` |
| A single coordinator does not start with a torn last entry | It drops the entry, unless its saved history shows that it was applied. If a damaged entry was acknowledged within the second before that file was saved, the workers reveal it ([bug 84](bug-084-rolled-back-catalog-answers.md)). | `MemberStorageTest.loneMemberDropsADamagedLastEntryOnlyIfItWasNotApplied` |

**Cost.** A few more syncs for each received snapshot. No real power loss was tested.

**The tests without their fixes.**

| Removed | Fails |
|---|---|
| The sync before the last chunk | `receivedSnapshotReplacesNothingUntilItIsSynced` |
| The check that the log adjoins the snapshot | The second case of `followerRecoversFromAnInterruptedInstallation`; the first recovers without that check |
| The corrections of heartbeat replies, of the commit index and of lost entries | `heartbeatReplyMatchesNoUncomparedEntry`, `requestWithoutPreviousEntryCommitsOnlyWhatItMatches`, `lostEntriesOrARestartedAppenderStartANewTerm` |
| The tolerance of a torn last entry | `loneMemberDropsADamagedLastEntryOnlyIfItWasNotApplied` |
