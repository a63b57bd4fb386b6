# Bug 3541: a lost S3 response failed an export

**Found by** an independent tester (a model), with [bug 3281](bug-3281-complete-export-reports-a-definite-error.md).

**Symptom.** S3 completed the upload of a data file, and the connection closed before the response. The export failed with 58P01, and deleted its files.

**Cause.** `S3Store` accepts `NoSuchUpload` if it has repeated the request and the object exists. But `HttpURLConnection` resends a buffered `POST` by itself,
so `S3Store` counted one attempt. A backup completes its large objects in the same way.

**Fix.** The request is sent in streaming mode, which the JDK never resends. `S3Retry` repeats it.

**Test.** `S3FaultTest.exportSucceedsIfTheResponseToACompletionIsLost`, for a data file and for `_SUCCESS`.

**Cost.** The fix caused [bug 3580](bug-3580-refused-completion-is-retried.md). A proxy that repeats the request by itself still fails the export, as before.
So does a store that reports `NoSuchUpload` before it shows the completed object, which then remains. An independent tester (a model) showed that with a mock.
No wait can tell such an object from that of an aborted upload.
