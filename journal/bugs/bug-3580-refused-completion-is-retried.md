# Bug 3580: a redirected or unauthorized S3 completion was retried for a minute

**Found by** an independent tester (a model), in the fix of [bug 3541](bug-3541-lost-response-fails-an-export.md). No release has it.

**Symptom.** After status 307 or 401 for CompleteMultipartUpload, an export failed a minute later with an unrelated message of the JDK.
Before that fix, it followed the 307 and reported the 401 at once.

**Cause.** In streaming mode, `HttpURLConnection` throws at a redirect, and discards the body of a 401 or 407. Both looked like a broken connection to `S3Retry`.

**Fix.** `S3Transport` follows the 307 of a `POST` itself, still in streaming mode. It has the JDK's rules: at most 20 redirects, the same protocol,
and no `Authorization` header for another server. A 401 or 407 without a body is reported with its status line.

**Test.** `S3FaultTest.uploadFollowsATemporaryRedirect`, `redirectToAnotherServerOmitsTheSignature` and `refusedCompletionReportsItsStatus`.

**Cost.** The error for a completion's 401 or 407 lacks the store's error code.
