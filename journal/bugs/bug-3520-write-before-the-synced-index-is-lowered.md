# Bug 3520: an append of 32 MiB was written before the synced index was lowered

**Found by** an independent tester (a model), as a lead from reading the fix of [bug 3000](bug-3000-torn-write-counts-as-corruption.md): a follower that truncates its log
lowers `synced-index` only after it has written the replacing entries, so a torn write would count as corruption.

**Mostly refuted.** In Ratis 3.2.2 (`SegmentedRaftLogWorker`), the truncation lowers the flush index, and the replacing entries go to a write buffer. `flushIfNecessary` calls the state machine's
`flush` before it writes that buffer, and that call stores and syncs the lower index. If the call fails, closing the log still writes the buffer; a power loss in that write needs the peers.

**Cause.** The buffer is written earlier if it is full. It had room for the largest append and the framing of one entry, but an append has up to 32. So the first entries of an append within
about 250 bytes of the limit of 32 MiB reached the file early.

**Fix.** The buffer has room for the framing of all entries.

**Test.** `TornWriteTest.largestAppendIsNotWrittenBeforeTheSyncedIndexIsLowered`. It was not shown on separate processes.

**Cost.** 248 bytes of memory.
