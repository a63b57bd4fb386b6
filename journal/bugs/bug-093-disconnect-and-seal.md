# Bug 93: a disconnect was missed, and a canceled load went on sealing

**Found by** the reviewer (a model), in docs/guarantees.md.

**Disconnect.** While reading is paused, the end of the stream lies behind unread requests. At 259d100 reading never
paused ([bug 102](bug-102-copy-without-backpressure.md)), so the limit would have begun with that fix. Now, if a paused
session has taken no message for 400 ms, `DisconnectProbe` writes an unchanged ParameterStatus. A closed socket answers
with a reset, which fails the next write and cancels the statement.

**Seal.** A seal ended only once the leader's collector discarded the staged rows. A rollback now asks the load's
workers to discard them at once, and the seal fails at its next read. That request deletes no section.

**Test.** `ClientLimitTest.cancelsAtADisconnectBehindUnreadRequests` and `CanceledLoadTest` fail without the fix.
