# Bug 3521: a coordinator without a lease took a minute to refuse a statement

**Found by** an independent tester (a model).

**Symptom.** With one coordinator and two of four workers paused, `SELECT 1` gave 57P03 after 60 s, and `retire_workers` took 116 s.

**Cause.** The wait for the lease has two rounds of pings. A paused node's kernel accepts a new connection, so each ping ended only at the handshake's timeout of 30 s.

**Fix.** A round waits only for the failure timeout for a node that has no connection. The dial continues. A slow node with a connection is still awaited. Both statements now take 12 s.

**Test.** `CoordinatorLeaseTest.refusalDoesNotAwaitTheHandshakeOfAFrozenNode`.

**Cost.** If the lease depends on handshakes that take over 12 s, a statement gets 57P03 where it used to wait.
