# Bug 108: a flipped bit changed a coordinator's term or vote

**Found by** a developer (a model), in the unreleased work.

**Symptom.** A member could vote twice in a term if its peers did not reveal the first vote.

**Cause.** Ratis's `raft-meta` has no checksum.

**Fix.** `MemberStateFile` writes the members, term and vote from Ratis's memory, with a checksum, before each reply and
each synced entry. Each start rebuilds Ratis's files from it. Copying `raft-meta` instead could have given corrupt bytes
a valid checksum.

**Cost.** One more synced file for each change of term or vote; it was not timed.

**Test.** `MemberStorageTest.noCorruptFileYieldsASecondVoteInATerm`.
