# Bug 3400: coordinators that returned to their old directories skipped the lease wait

**Found by** an independent tester (a model).

**Symptom.** Two coordinators were replaced. Later the replacements were cut off, and the operator returned to the first machines, which had not rebooted.
For 7 s after an acknowledged commit, the replacements gave hundreds of answers that lacked it.

**Cause.** The lock of [bug 510](bug-510-replaced-coordinator-votes.md) proves only that the last process in the same directory has stopped.

**Fix.** `last-lock` also lists the processes that it covers: those that the nodes had seen at the last verification, and each that has held the lock since.
`RollbackGuard` asks the coordinators and workers which processes they have seen, and waits if the list omits one. Comparing only the latest process was rejected:
a returning process that restarts before its wait is over would hide the replacement.

**Test.** `ReplacedPairTest.pairOnItsOldDirectoriesCommitsOnlyAfterTheLeaseOfItsReplacements`.

**Cost.** A start writes `last-lock` twice, and sends one or two messages to each node. It also waits 13 s if a node that is up does not answer that message.
