# Bug 794: the scrubber verified the page cache

**Found by** a model, by reading.

**Symptom.** A block that is corrupt on the device passed while its page was cached. A suspect section could be marked
intact again for the same reason, and a confirmation could let the leader delete the other replica.

**Fix.** `SectionVerifier` derives an uncached view of its account, and `StripedFileReader` opens the parts for such an
account with `O_DIRECT`. So no caller of the verifier can omit it.

| Option | Verdict |
|---|---|
| `posix_fadvise(DONTNEED)` before each read | Evicts the pages that queries use, and a scan can refill them in between. |
| `O_DIRECT`, aligned to 4 KiB | On a device with larger blocks every read fails, and every section becomes suspect. |
| `O_DIRECT`, aligned to 64 KiB | Chosen. A transfer reads up to 128 KiB more than it needs. |

A file system that refuses `O_DIRECT` is still read through its cache. Uncached reads are kept out of the disk meter's
samples, or each pass would reset the page cache speedup that plans use.

**Test.** Two tests in `ScrubberTest` compare `read_bytes` of `/proc/self/io` with the size of the cached files. The
difference was 0 before the fix. No test corrupts a device below its cache, which needs root.
