# Bug 103: TLS settings were weaker than libpq's

**Found by** the bulk and loader testers (models).

**Symptom.** `ssl=true` with `PGSSLMODE=prefer`, and an empty `sslmode`, loaded in plaintext. A wrong `sslrootcert` was
ignored under `prefer`.

**Cause.** The variable was applied first, empty values were dropped, and pgjdbc verifies only in its `verify-*` modes.

**Fix.** Enumerated settings are validated, and `ssl=true` always requires TLS. With a root certificate, optional TLS is
verified, or else not used.

**Test.** `LoadSessionTest` and `LoadTlsTest`. They fail without the fix, and the script passes.
