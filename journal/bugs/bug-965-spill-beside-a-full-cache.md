# Bug 965: an operator could spill while the cache held memory

**Symptom.** A reservation was refused although the buffer cache could have released enough. It was found by reading
the code, and its frequency in real queries was not measured.

**Cause.** The pool evicted exactly the missing bytes, and retried once. Another lane, or a scan that was filling the
cache, could take those bytes in between. Packed pages keep the pool full more often, so they would have made it common.

**Fix.** The pool retries for as long as the cache releases something.

**Test.** `MemoryPoolTest.cacheIsEvictedAgainIfAnotherLaneTakesTheReleasedBytes`.
