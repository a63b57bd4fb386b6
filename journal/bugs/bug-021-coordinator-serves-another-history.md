# Bug 21: a coordinator from before a restore served its old entries

**Found by** the operator tester (a model).

**Symptom.** It counted 0 rows where the others counted 10,000, and was `ready`. By reading, it could also have led and
collected the restored files.

**Cause.** Until its first commit, a restored catalog was a prefix of the one that it replaced. Both had elected a
leader in the same term, so Ratis took different entries with one term and index to be equal. Histories were compared
only at a start.

**Fix.**

- Each coordinator process commits an empty entry, and saves its history, before it serves a snapshot. The two histories
  have thus diverged before anyone reads the restored one, and a process serves only a state that has its own entry.
- Members compare the checksums of entries with one term and index, which needs no history file.
- A member repeats the comparison with each sender once in each term, before it handles a vote, an append or a snapshot.
  That covers peers that were declared gone. A member of another history gets no vote, so it never leads.

**Rejected.** A random increment of the term at each start would make terms unique, but each restart of a follower would
depose the leader. A hash chain over the log cannot be computed for existing snapshots.

**Cost.** One entry and one synced file for each start, and one round trip for each peer and term. The history grows by
up to three pairs for each start. Coordinators that are rolled back across a start without any commit now also leave
workers with foreign files.

**Test.** `HistoryGuardTest.memberFromBeforeARestoreNeitherServesNorLeads` and
`entriesWithOneTermAndIndexAreComparedWithoutAHistoryFile`. The script fails at 259d100 and passes now.
