# Bug 342: a silent coordinator left the next one 1 ms to connect

**Found by** the lead developer (a model), from an occasional failure of `LoadSessionTest`.

**Symptom.** After waiting for a first host that was frozen or dropped TCP handshakes, the loader could fail to connect
to the second.

**Cause.** pgjdbc's `connectTimeout` is one budget for all hosts, with a minimum of 1 ms for each.

**Fix.** `SqlUrl` connects to each host in its own call, in pgjdbc's order. A first fix only enlarged the budget, which
a host that drops handshakes still used up.

**Test.** In `LoadSessionTest`, `secondHostHasTimeForItsHandshake` fails without any fix, and
`hostThatDropsHandshakesLeavesTheNextItsTimeout` with only the first.
