# Bug 300: a follower with a stalled disk stayed `ready`

**Found by** a model-labelled review, as a lead without a script.

**Symptom.** The coordinator stored no entry, but its state invited the restart of another one.

**Cause.** The state depended only on a known leader.

**Fix.** It is `catching_up` while a disk operation or an append to the log has outlasted the failure timeout.

**Test.** `PartialFailureTest.followerWithAStalledDiskIsNotReady`. It fails without the fix.
