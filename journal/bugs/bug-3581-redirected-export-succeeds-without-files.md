# Bug 3581: an export succeeded without files after a redirect

**Found by** an independent tester (a model), on 99bb1f91 with a mock of S3.

**Symptom.** The store answered CompleteMultipartUpload with status 302. The export reported success, but stored no file.
A backup completes its objects of over 5 MB with the same request.

**Cause.** `HttpURLConnection` repeats a `POST` as a `GET` after status 301, 302 or 303. A `GET` of that URL is ListParts, which succeeds and completes nothing.

**Fix.** The JDK follows no redirect of a `POST`. `S3Transport` follows only 307, which keeps the method ([bug 3580](bug-3580-refused-completion-is-retried.md)).
Any other redirect fails at once with 58030 and its status.

**Test.** `S3FaultTest.exportFailsIfARedirectWouldChangeTheMethodOfACompletion`.

**Cost.** None.
