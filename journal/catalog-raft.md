# The catalog on Ratis

The catalog needs linearizable reads on any coordinator, must survive a member that returns with an
old or empty disk, and must be cut by injected partitions like all other traffic. Ratis 3.2.2 gives
none of the three as it comes.

## Transport

| Option | Verdict |
|---|---|
| Ratis's Netty transport | Not built. It needs a second port with its own authentication, injected partitions would not reach it, and it has no hook to withhold a vote. |
| Our own `RpcType` over the node transport | Chosen: one class. The cluster secret and the faults apply for free, and every message passes our code, which the fixes below all use. |

The price is Ratis's default log appender, which has two of the faults below.

## Reads

Ratis's read index does not contact a quorum while the commit index equals the last one that was
confirmed (`ReadIndexHeartbeats.addAppendEntriesListener`). A leader that is cut off would answer
from an old state until it steps down. The leader therefore asks a majority for its term on every
read. A read through the log would also be right, at the cost of an fsync for each statement.

## Old disks

The first design was a state machine: abstain, then either catch up from a confirmed leader or, if
all three are present, compare logs. Both cases reduce to one rule. A starting member asks all
others for their term and last entry, and from then on behaves as if it had that term and entry. It
needs no second phase and no durable state. The cost is that a restart needs every other
coordinator to answer once, hence `trivet declare-gone`.

With that rule a vote from an empty log is safe. Ratis discards such votes, so one survivor could
never have led two replacements; the reply is edited so that the vote counts.

## Wrong guesses

**Repeating an entry every two election timeouts** looked harmless, because repeats apply once. With
600 concurrent commits the repeats grew the leader's backlog until commits timed out. An entry is
now repeated only after a broken connection or a change of leader.

**Restarting a follower's appender** seemed the way to make a leader forget what a restarted follower
had acknowledged. It passed every directed test. But `LeaderStateImpl` caches its list of followers
for each configuration, so it keeps counting the old appender's match index. The leader now steps
down when a follower turns out to have lost entries, which costs one election, and only after a
real loss.

**A heartbeat after every commit** spares a follower's read the wait for the next regular one. But
Ratis sends a due heartbeat in place of entries, so a follower whose round trip outlasted the gap
between commits got no entries at all, and refused reads. Random schedules with a delayed
coordinator found it. The extra heartbeat now goes only to a follower that has every entry.

**A follower that stayed behind for 50 s** after a restart was first blamed on a load average of 400.
It then appeared on an idle cluster. A loop of fresh three-member starts reproduced the symptom,
and reading the code found a second cause:

- A request without a previous entry lets the follower commit one entry more than it has matched
  (`effectiveCommitIndex` uses 0 for -1). The reproduced member had led term 1, committed its own
  entry 0 on the next leader's heartbeat, and then refused the real one for ever.
- The default appender takes the `nextIndex` of a heartbeat's reply, the end of the follower's log,
  as matched, although a tail from an earlier term has not been compared. That could count an entry
  as replicated that is not. It was not reproduced.

`FollowerProgress` corrects both messages. Check all of this again when Ratis is upgraded.

## A step-down that stalled for 5 s

One of 1,029 fault schedules refused two statements after a coordinator returned with an old disk.
The first guess was split votes, since the symptom read "no leader is elected". But only the old
leader's two clients had failed. A loop that emptied a follower's disk under constant commits, with a
thread dump after 3.5 s without one, showed a deadlock inside Ratis. A leader that steps down holds
the server's monitor while it waits up to 5 s for its appenders. An appender that sends a snapshot
takes that monitor to read the term. A follower that has lost entries causes both at once.

Stopping the appender before our own step-down would have left the same deadlock in Ratis's others.
The appender now gets a view of the server with a monitor of its own. Separately, an election starts
at once after a step-down, or when the leader's port refuses connections; of the two survivors only
the one with the longer log stands, so votes do not split.

| Longest gap between a coordinator's commits, election timeout 0.5 s, shared cores | Trials | Median | Worst | Over 4 s |
|---|---|---|---|---|
| A follower returns empty, before | 408 | 0.78 s | 6.1 s | 23 |
| After both changes | 199 | 0.13 s | 0.57 s | 0 |
| The leader is killed, before | 46 | 1.1 s | 1.5 s | 0 |
| After both changes | 44 | 0.16 s | 0.39 s | 0 |

The monitor removes the 5 s gaps and the early election lowers the median; they were not timed apart.

## Faults of a coordinator's disk

Ratis writes its own files, so injected faults had never reached them. Reading its log writer to find
a hook showed two bugs.

- **A torn last entry lost the catalog.** Ratis preallocates its log with zeros, so a half-written
  entry has a wrong checksum and not a premature end. We took that for corruption and started the
  member empty, which is right for one member. But all three write the same entry at the same time.
  A test that tore the last entry of each lost its table. A member of a group now keeps the entries
  before a bad one; to the restart rule that is just an old disk. A single coordinator still
  refuses to start, because nothing could tell it whether acknowledged entries follow the bad one.
- **A leader with a full disk would block every commit.** After one failed write Ratis fails all
  later ones, but keeps sending heartbeats, and the commit index never passes the leader's own synced
  index. Such a member now closes, and opens again when a 1 MB probe file can be written.

Keeping the entries before a bad one had a flaw of its own, which the fault check found within 48
schedules: if the cut lies before the latest snapshot, Ratis opens the log but can never append to
it. Such a member now starts empty, as before.

Injected full and failed disks now fail the state machine's `flush`, which Ratis calls before each
sync. The fault check tears the log at each power loss, and flips bytes in all of Ratis's files.

## Snapshots that cost the catalog

Starting a corrupt member empty assumed that members fail independently. They do not: all three encode
the same state at the same entry, and a local cluster's share one disk. A write that hit a file size
limit was installed truncated, because `AtomicFileOutputStream.close()` renames whatever was written. A
table name of 60,000 characters was written by Jackson and refused by its reader, whose limit for a name
is 50,000. In both cases every member discarded an intact log.

| Option | Verdict |
|---|---|
| Call `abort()` and lift the reader's limits | Needed, but covers only these two causes. |
| Decode every entry and snapshot before storing it | Chosen. It costs one more decode of each; not timed. |
| Keep a fixed number of entries (`purge.preservation.log.num`) | Too few after failed or late snapshots. |
| Give Ratis the previous snapshot's index as the purge index | Chosen. The log always reaches back to the previous snapshot, and is up to twice as long. Two tests that need a purged log now write two snapshots. |
| Start empty once any peer answers | Loses a commit that only two corrupt members store. |
| Start empty once a peer's log is at least as recent | Never ends if the corrupt member's last entry was not committed. |
| The same, or once all peers answer and one has reached the snapshot | Chosen. |

Reading Ratis 3.2.2 for this showed more:

- It writes its term file through the same stream, so a failed write during an election leaves it
  empty, possibly on all members. The term is now restored from the log.
- It truncates and purges a damaged log while it opens it. The log is now checked before that.
- A corrupt `.md5` file hid an intact snapshot. The digest is now computed from the decoded bytes.
- It syncs no directory, truncated segment or received snapshot. Syncing the directory with each
  entry would double the fsyncs, so it is synced only when its listing or the term file has changed.
- It has no hook between installing a received snapshot and purging the log. A power loss just then can
  leave that follower with neither. It has not acknowledged the snapshot, and copies it again.

## Measured

`small-5`, three coordinator processes, single runs on a shared machine:

| Case | Time |
|---|---|
| `kill -9` of the leader, until an `INSERT` on a follower is acknowledged (load average over 100) | 3.1 s |
| `kill -9` of all coordinators, until SQL works, six runs | 3.5 to 5.8 s |
| A coordinator that is cut off refuses a login | 8.4 s |
