# Bug 186: 10,000 small row groups stalled the loader

**Found by** the clients tester (a model).

**Symptom.** A 2 MB file was not loaded after 90 s. No release had this.

**Cause.** Hardwood 1.1.0's memory accounting is cubic in the dictionaries of one batch.

**Fix.** A batch spans about 16 row groups at most.

**Test.** `ParquetMemoryTest`. The script's load takes 14 s on a busy machine.
