# Bug 2850: a coordinator's shutdown logs a `RejectedExecutionException`

**Found by** a model, in the logs of tests.

**Symptom.** A coordinator that stopped with open connections logged an error with a stack trace from `MessageBuffer.close`. No client was affected.

**Cause.** The shutdown of an event loop closes its channels, which wakes their threads. Each then added a listener to its last write,
and Netty could not submit that listener to the terminated loop.

**Fix.** The last write, its listener and the timer of the close are one task of the event loop. If the loop has terminated, only the buffer is released.

**Test.** `MessageBufferTest.closeAfterTheShutdownOfTheEventLoopLogsNoError` fails without the fix.

**Cost.** None. The node transport can still log such a line, if it dials or accepts a connection at the instant of its shutdown.
