# Bug 3160: a closed node's link kept its queued frames

**Found by** a developer (a model), whose `SeededFaultTest` followed `DegradedWorkerTest` in one JVM.

**Symptom.** Every schedule reported NO_LEAK: "holds 1 of WorkerQuery". It needs a JVM that outlives a node with a throttled link, and loses no data.
The full test run was not affected, because it gives `SeededFaultTest` a JVM of its own.

**Cause.** A closed `Transport` left its frames in the link's `TokenBucket`s, whose timers moved to the JVM's shared timer thread.
`joinReadsFromADegradedWorkerWhosePartnerIsKilled` slows a link to 1 byte/s and kills its worker. If a block was queued by then, it stayed for hours.
Heap dumps gave this path: the timer, `TokenBucket`, the frame's `onSent`, the exchange's `Attempt`, its memory grant, `WorkerQuery`.
Four of eleven runs left one, two of them at 640be65c. A call whose reply was in the queue also kept waiting.

**Fix.** `Transport.close` closes the link, after the sessions have failed. A closed `TokenBucket` completes its queued and later requests at once.
The leak check is unchanged.

**Test.** `ClosedLinkTest`.

**Cost.** None. The timer that expires early exchange messages can still keep a closed node reachable for five minutes, but held no query in these dumps.
