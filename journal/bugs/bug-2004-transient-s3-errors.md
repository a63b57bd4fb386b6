# Bug 2004: transient S3 errors failed commands

**Found by.** Independent testers, which are models.

**Symptom.** Five seconds of `SlowDown`, a truncated body, or an `InternalError` in a response of status 200 failed a backup, restore, load
or export.

**Cause.** The library tried 4 times in 0.7 s, and judged only the status.

**Fix.** `S3Retry` repeats a whole request, with its body, for a minute with jittered backoff. The statuses and codes are those of boto3's
guide to retries that apply to an object store, and `InternalError` and `OperationAborted`, for which S3's reference says to try again. A
repeated completion that finds its upload gone and its object there has succeeded.

**Test.** `S3FaultTest.transientErrorIsRepeated`, `truncatedBodyIsReadAgain`, `failedCompletionIsRepeated` and
`permanentErrorIsNotRepeated`.

**Cost.** A lasting server error is reported after a minute, and a wrong endpoint after 10 s; on a worker, after twice that.
