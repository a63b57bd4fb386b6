# Bug 523: a resumed coordinator reported a resumed worker as `ready`

**Found by** the tester of the fix of bug 513 (a model).

**Symptom.** A pause covered a coordinator and a worker. For about a second afterwards, that coordinator showed the worker as
`ready`, although it lacked a load.

**Cause.** The failure detector counts no time during its own pause, so it had recorded no absence.

**Fix.** After a pause of more than the failure timeout, a coordinator records an absence of every worker. None counts as failed.

**Cost.** All workers are then `catching_up` for about a round.

**Test.** `HeartbeatMonitorTest.noWorkerIsReadyOrFailedAfterTheCoordinatorsOwnPause`.
