# Bug 279: a node with the wrong TLS key was `ready`

**Found by** the clients tester (a model).

**Symptom.** After a certificate was replaced without its key, the nodes started, but no client could connect.

**Cause.** Nothing compared the two.

**Fix.** `Tls.load` runs a handshake in memory, and the node does not start if it fails.

**Test.** `TlsTest.refusesAnotherCertificatesKey` fails without the fix.
