# Bugs 790, 791 and 920: a change of term during an append

**Found by** models: 790 in one process, 791 and 920 by reading. None was seen through SQL.

**Cause.** Raft takes a follower's check of the term and its append as one step. Ratis 3.2.2 checks under its monitor,
and appends later on an executor.

| Bug | In between | Result |
|---|---|---|
| 790 | The follower votes for a candidate that lacks the entry. | The old leader commits the entry, and the new one overwrites it. |
| 791 | The follower becomes a candidate. | It acknowledges in a term that it has left. If it wins, the delayed append truncates its own entries. |
| 920 | A received snapshot has purged the log, and another thread has not loaded it yet. | The follower votes as if it had only its previous snapshot, so also for a candidate that lacks committed entries. |

| Option | Verdict |
|---|---|
| Upgrade Ratis | In the source of 3.3.1, the newest release, the append still follows the monitor's release, and the term is not checked again. |
| Votes and `startElection` take the append lock | Each cause of a new term needs its own argument, and Ratis's election thread takes no lock of ours. Votes would also wait for a stalled append. |
| Check the term after the append | Chosen. It does not depend on what changed the term. |

**Fix.** `AppendLock` has two rules.

1. An append is acknowledged only if the term, read under Ratis's monitor afterwards, is still the leader's. Every vote
   or candidacy of a later term then follows the append, and sees its entries. The monitor is needed because a vote
   reads the log before it changes the term.
2. A candidate sends no request for a vote until a pending append has ended. Appends that start later fail Ratis's
   check, so none of an earlier term follows its entries as leader.

A refused append still changes the log. That is safe: it precedes every append of a later leader, and removes only
entries that conflict with its own leader's log, which has all entries committed up to its term.

For 920, the last entry of a received snapshot is recorded before Ratis purges the log. A vote for a candidate whose
log ends before it is withheld, and a restarting peer is told of it.

**Test.** The four tests of `TermChangeTest` failed before the fix. They block Ratis's server executor, or the thread
that loads snapshots.
