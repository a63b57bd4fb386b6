# Bug 89: 53200 after a resumption, and failure after 12 restarts

**Found by** the review of the journal (a model). Both were documented limits.

**Symptom and cause.** A worker that takes a lost worker's whole task needs more memory than was planned, and could fail the
query with 53200. And a query failed after 12 restarts, whatever their causes, so a rolling restart of 12 workers ended it.

**Fix.** After such a 53200 the query is planned again for the remaining workers, with one task on each, and starts over.

`FailureCounter` counts the other failures for each worker process, and a broken connection for both ends. When a query could not run
without all workers that had failed it, it forgot all failures, and so returned to the faulty worker again and again. Now it keeps
avoiding those with three failures, the most frequent first, as far as the replicas allow. It gives up only on workers that it needs:
after 12 immediate restarts and 24 more over 6 s, since a burst of resets can use up 12 runs within a second.

**Limit.** A query that needs a worker whose connections keep breaking gets 08006, in place of a hang. Disk errors share one count
of 12, since the query itself may fill every disk; at 259d100 they counted toward the same 12 as all failures. Real packet loss was not tried.

**Cost.** The committed outputs are discarded after the 53200. A fault that affects all workers takes more restarts, and 6 s more, to end a query.

**Test.** In `QueryRestartTest`, with injected errors: `queryIsPlannedAgainIfASurvivorLacksTheMemoryForTwoTasks`,
`onlyRepeatedFailuresOfOneProcessEndAQuery`, `queryStopsUsingAWorkerThatEndsEachOfItsRuns` and `queryOutlastsThirtyBrokenConnections`.

**Open.** `QueryRestartTest.queryOutlastsOneHundredBrokenConnections` is the expected failure for the limit. Restarting until `statement_timeout` would
pass it, but would hang a statement without a timeout. No other limit ends the bug: up to its last run, a query whose
connections break 100 times looks like one whose connections always break, and `onlyRepeatedFailuresOfOneProcessEndAQuery` requires that one to fail. Resuming a connection without ending the run was not tried.
