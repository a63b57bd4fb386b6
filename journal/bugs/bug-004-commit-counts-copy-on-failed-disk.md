# Bug 4: a commit counted a copy on a failed disk

**Found by** the history, storage and durability testers (models).

**Symptom.** A disk of a running worker failed while a transaction was open. `COMMIT` succeeded with one copy, or none.

**Cause.** `LoadReplicas` counted a copy for as long as its worker had not restarted.

**Fix.** Before the commit of a load or a merge, and before a move is recorded, each holder gets `ConfirmLoad`. It reads
the trailer and the directory of each of the load's files at the position that the parts' sizes give, verifies a page on each disk, and
lists its intact and suspect sections. A copy that is not confirmed is made again. Without any source the commit fails.

**Cost.** Each commit of a load takes one more call to its workers, with two small reads for each file and one for each
of its parts. A commit does not read every byte again: a flipped bit elsewhere is left to scans and the scrubber, as it
is after the commit.

**Tests.** `ReplicaSafetyTest.commitReplacesACopyThatWasLostAfterTheSeal` and `commitFailsWithoutAnyCopy`.
