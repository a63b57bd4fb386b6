# Bug 4202: S3 uploads had no checksum

**Found by** a model, by reading.

**Symptom.** A bucket with Object Lock would refuse every backup and export: the documentation of `PutObject` requires `Content-MD5` or another checksum header there.

**Fix.** Each object and part has `Content-MD5`. The newer checksum headers would also have to be declared at the start and the completion of a multipart upload.

**Test.** `FakeS3Server` refuses an upload without the right checksum, and `S3ChecksumTest` failed before the fix. The tests with SeaweedFS pass. No bucket with Object Lock was tried.

**Cost.** One MD5 pass over the uploaded bytes, which was not timed.
