# Bug 3303: a canceled export left an empty upload

**Found by** an independent tester (a model). 3 of about 13,000 cancellations showed it.

**Symptom.** An empty hidden `.part-*.tmp` stayed in the destination.

**Cause.** By reading: the first write of a file failed in the constructor of `ParquetUpload`, so nothing had the upload to abort.

**Fix.** The constructor aborts it.

**Test.** `ParquetUploadTest`.

**Cost.** None.
