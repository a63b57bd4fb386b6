# Bug 341: a follower that was cut off only from the leader refused its clients

**Found by** the record tester (a model).

**Symptom.** It gave 57P03 although it reached the third coordinator. No answer was wrong.

**Cause.** It received no entries, while the leader kept its quorum with the third.

**Fix.** Each follower asks the other once a second whether it reaches the leader. After three denials it starts an
election, if it reaches the leader and most of the workers. A resignation would not do, because the cut-off follower
could win.

**Cost.** Two small calls a second for each follower. Statements on the cut-off one wait for the election.

**Test.** `CoordinatorLinkFailureTest`, which was the expected failure.
