# Bug 32: concurrent loads of large rows exhausted workers' heaps

**Found by** the isolation tester (a model).

**Symptom.** 60 sessions that each copied rows of 3.7 MB ended 64 MB workers.

**Cause.** A worker received the messages of any number of writers at once. Blocking in the handler cannot help,
because the message is in the heap by then.

**Fix.** Before a message of 256 KB or more, a writer asks for a permit (`AppendPermits`). Permits are granted in order,
up to half of the staging memory, or one alone. One that is not used expires after 10 s, or when its load ends. Smaller
messages are still bounded only by the number of writers, at one each.

**Cost.** A round trip for each large message. The node protocol changes.

**Test.** `BoundedMemoryTest.aLargeMessageWaitsUntilTheUnusedPermitOfAnotherWriterExpires`.
