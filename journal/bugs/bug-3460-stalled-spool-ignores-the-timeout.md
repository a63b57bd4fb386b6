# Bug 3460: a query with a large result ignored its timeout on a stalled disk

Found by an independent tester (a model).

**Symptom.** While a coordinator's file system was frozen, a query there with a result over 4 MB ignored `statement_timeout` and cancel
requests until the disk resumed: 25 s with a timeout of 3 s.

**Cause.** The statement's thread created and deleted the spool's files with system calls, which an interrupt does not end.

**Fix.** A coordinator's `TemporarySpace` creates files on a platform thread, which the statement awaits interruptibly, and deletes them on
another, which nobody awaits. A file whose creation was abandoned is deleted when it appears. This covers the spills of queries that run on
the coordinator too. Workers make the calls as before.

**Cost.** One thread handoff for each of a spool's two files. They disappear just after the reply, not before it.

**Tests.** `TemporaryDiskTest.queryIsCanceledWhileTheCreationOfItsSpoolStalls` and `queryEndsWhileTheDeletionOfItsSpoolStalls`.
