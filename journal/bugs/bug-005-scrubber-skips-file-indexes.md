# Bug 5: the scrubber skipped a file's indexes, directory and trailer

**Found by** the storage tester and the durability tester (models).

**Symptom.** A flipped bit in a directory went unnoticed. The next start rejected the whole file, and with one other
lost disk the load was gone.

**Cause.** The scrubber read only chunks, by the indexes in memory.

**Fix.** Each pass first verifies what a restart would read (`SectionVerifier.verifyIndexes`), and marks exactly the
sections that a restart would miss. The trailer is located by the parts' sizes, so that covers truncated and extended
parts. The probe after a read error checks the trailer too.

**Cost.** A pass also reads the indexes, about 12 bytes a page.

**Test.** `ScrubberTest.findsAFlippedByteInTheTrailerTheDirectoryOrAnIndex`.
