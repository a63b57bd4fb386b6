# Bug 4205: a direct TLS handshake was read as a message length

**Found by** a model, by reading.

**Symptom.** A client with `sslnegotiation=direct` got a plaintext error, which pgjdbc reported as an unrecognized SSL message.

**Fix.** As in PostgreSQL 17's `ProcessSSLStartup`, a first byte of 0x16 starts TLS, and the client must select the ALPN protocol `postgresql`.
Without it, or without a certificate, the connection is closed without a reply. A client that offers only other protocols gets a TLS alert, also after an `SSLRequest`.

**Test.** `ListenerTest.directTlsNeedsTheApplicationProtocol`, which failed before the fix.
