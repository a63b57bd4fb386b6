# Bug 2317: a rolling restart fails a long load

**Open.** The load fails with 40001 and stores nothing, so a retry is safe.

**Found by** a rolling restart of 243 nodes, in which 6 of 448 statements failed (K17). It was not repeated at that size.

**Cause.** A worker exits at once on SIGTERM, and a restart discards its staged rows. If both workers of a bucket restart before the seal, those rows have no copy.

**Not tried.** Draining a worker before it exits, or copying its partner's staged rows before it is `ready`.

**Test.** `OpenBugTest.loadOutlastsARollingRestart` is an expected failure.
