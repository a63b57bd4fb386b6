# Bug 91: no leader was elected while syncs took over 1 s

**Found by** the reviewer (a model), in this journal.

**Cause.** Ratis waits one election timeout for votes, and then starts the next term, whose vote the voter must sync
again.

**Fix.** After a term without an entry, `AdvanceVotes` withholds a granted pre-vote from Ratis until the voter has also
stored its vote for the next term. Ratis repeats a pre-vote without raising the term, and its real request then needs no
sync. `CandidacyDelay` keeps a voter from supporting another candidate meanwhile. A candidate syncs its own vote's
checksum with its first entry, outside the timed wait.

**What failed.** The first version still elected nobody after a killed leader: an election that skips its pre-vote skips
it in every repetition too. Its second round is now refused locally, so that it restarts with a pre-vote.

**Measured.** `strace` delayed every sync of both followers by 1.5 s, and the leader was killed. In one run, a `CREATE
VIEW` succeeded after 31 s. At 259d100 it failed after 121 s, without a leader.

**Test.** `MemberStorageTest.leaderIsElectedAlthoughVotesAreSlow`.
