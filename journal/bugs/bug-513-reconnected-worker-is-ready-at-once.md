# Bug 513: a reconnected worker was `ready` without the loads that it had missed

**Found by** a tester of the operator's procedures (a model).

**Symptom.** A paused worker resumed and was `ready` at once. A script that waited for that state then replaced its partner's
disk, and lost an acknowledged load.

**Cause.** A worker reported the leader's last verdict until the next round, also after an absence.

**Fix.** A coordinator gives each failure or suspicion of a worker an id, which its heartbeat replies carry. The worker drops
its verdict when it sees a new id, and the coordinator counts a verdict only from a heartbeat that echoes that id.

A worker that connects within a failure timeout of a coordinator's start keeps its verdict, so that restarting a coordinator changes
no worker's state. If that coordinator has already loaded without it, the next round corrects the state, as before.

**Cost.** Eight bytes in each heartbeat and reply. After a pause or a cut, also of one coordinator, the workers concerned are
`catching_up` for about a round. They run queries and take loads meanwhile.

**Tests.** `ReconnectedWorkerTest` and `HeartbeatMonitorTest.readmittedWorkerIsReadyOnlyAfterItHasEchoedItsAbsence`.
