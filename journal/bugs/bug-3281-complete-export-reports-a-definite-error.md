# Bug 3281: a complete export failed with 58P01

**Found by** an independent tester (a model). 0f0442db caused it, and no release has it.

**Symptom.** S3 completed the upload of `_SUCCESS`, and the response was lost. The client got the definite error 58P01, but the export was complete.

**Cause.** The HTTP client repeats such a request by itself, and gets `NoSuchUpload`. `ExportCommitter` took every 58P01 after the commit point
for a missing marker, and did not translate it.

**Fix.** Only a check that has found the marker missing keeps 58P01. Any other failure after the commit point gives 08007.

That error also said that the files remain. They are deleted if the store refuses `_SUCCESS` after a cancellation, so it now says only that
the export is complete if `_SUCCESS` is there.

**Test.** `S3FaultTest.lostResponseToTheSuccessFileGivesNoDefiniteError`.

**Cost.** None. Since [bug 3541](bug-3541-lost-response-fails-an-export.md), the HTTP client no longer repeats the request, and the export succeeds.
