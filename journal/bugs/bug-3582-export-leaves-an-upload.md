# Bug 3582: a successful export left an unfinished upload

**Found by** an independent tester (a model).

**Symptom.** The response to a CreateMultipartUpload was lost. The export succeeded, but an empty upload remained in the bucket.

**Cause.** The repeated request begins a second upload. The export discarded the remaining uploads before it began that of `_SUCCESS`.

**Fix.** It discards the uploads of `_SUCCESS` again before it deletes its marker.

**Test.** `S3FaultTest.exportDiscardsAnUploadWhoseIdWasLost`.

**Cost.** One more listing for each export. A backup lists no uploads, so it still leaves such an empty one to the bucket's lifecycle rule.
