# Bug 32: concurrent loads of large rows exhausted workers' heaps

**Found by** the isolation tester (a model).

**Symptom.** 60 sessions that each copied rows of 3.7 MB ended 64 MB workers.

**Cause.** A worker received the messages of any number of writers at once. Blocking in the handler cannot help,
because the message is in the heap by then.

**Fix.** Before a message of 4 KB or more, a writer asks for a permit (`AppendPermits`). Permits are granted in order,
up to half of the staging memory, or one alone. One that is not used expires after 10 s, or when its load ends. As much
memory again is divided into slots of 256 KB. A writer that gets one with a permit sends smaller messages without asking, until
its load ends. The first fix exempted all messages under 256 KB, of which 185 exceed a worker of 48 MB.

**Cost.** A round trip for a writer's first message and for each large one, and for all once the slots are taken: 18 on a worker
of 48 MB. The permits of a frozen writer can delay others by 10 s. The node protocol changes.

**Test.** `BoundedMemoryTest.aLargeMessageWaitsUntilTheUnusedPermitOfAnotherWriterExpires` and `SmallMessageMemoryTest`.
