# Bug 275: the loader inverted `GMT+1`

**Found by** the clients tester (a model).

**Symptom.** `10:00 GMT+1` loaded as 11:00 UTC.

**Cause.** The SQL parser reads a POSIX zone, which counts westward. Java, Python and spreadsheets write these forms
eastward.

**Fix.** `DateNormalizer` drops `GMT` or `UTC` before an offset, and refuses another name there. `COPY` still follows
PostgreSQL. It costs a scan of the last few bytes of each time.

**Test.** Three cases of `AmbiguousTextTest` fail without the fix.
