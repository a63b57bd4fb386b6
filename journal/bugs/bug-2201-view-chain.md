# Bug 2201: a chain of views stopped every coordinator

**Found by** an independent tester (a model).

**Symptom.** The time of `CREATE VIEW` doubled with each view of a chain: 1 s for the 17th. The Raft state machine repeated
the work, so all users waited, and a restart replayed it.

**Cause.** The check for cycles followed every path from a view to its inputs. A view lists an unqualified name twice, so
a chain of n views has 2^n paths.

**Fix.** `ObjectEditor.collectReaders` visits each reader of the view once, and a new view has none. `CASCADE` uses the
same loop instead of a recursion. Every entry keeps its outcome, so a stopped cluster replays its log and starts.

**Test.** `ViewChainTest`.

**Cost.** None.
