# Bug 78: control and urgent frames waited behind a backlog

**Found by** the reviewer (a model), after `SlowLinkTest` failed in CI with an arrival index of 22 against a limit of 20.

**Symptom.** The reviewer saw that test fail in 3 of 12,000 runs. On a slow link, a heartbeat or a short query's frame
could wait for the whole backlog of a long query.

**Cause.** `SendQueue.flushFrames` read `arrivals` once, and then drained the backlog for as long as the socket stayed
writable. A receiver that kept up held the event loop in that loop, and no new frame entered the priority queue.

**Fix.** The loop reads `arrivals` before each frame that it writes. That costs one poll of an empty queue for each
backlogged frame. `SlowLinkTest` and its limit are unchanged.

**Test.** `SendQueueTest.framesThatArriveWhileTheBacklogDrainsOvertakeIt` queues two frames from inside the third write.
Without the fix they are written after all 50 backlogged frames, in every run.
