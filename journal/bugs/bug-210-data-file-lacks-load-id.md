# Bug 210: a data file was read under the name of another load

**Found by** a tester (a model), as a lead from reading the code.

**Symptom.** A file that had been copied over that of another load passed every checksum, and a scan returned the
other load's rows.

**Cause.** Only the file's name had the load id.

**Fix.** In file format 3 the checksummed directory starts with the load id. A file with another id is unreadable, so
scans use the other replica and repair replaces it. Files of formats 1 and 2 are read as before. They are not rewritten
for this, and stay without the check until a merge or a copy replaces them.

**Cost.** Up to 10 bytes a file. Earlier releases refuse to start on the new files.

**Test.** `DiskFailureTest.aFileIsNotReadUnderTheNameOfAnotherLoad`.
