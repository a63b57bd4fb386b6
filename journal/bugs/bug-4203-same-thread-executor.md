# Bug 4203: DiskFile passed a same-thread executor

**Found by** a model, by reading.

**Symptom.** None. `AsynchronousFileChannel.open` says that its executor should not run tasks on the caller's thread, and `DiskFile` relied on each result being complete on return.

**Fix.** It uses `FileChannel`. An interrupt closes such a channel, but only the disk's own threads transfer and sync, and nothing interrupts those.
The opening thread reads the size, and opens the file again if it is interrupted meanwhile.

**Test.** `DiskTest.interruptsFailNoOpen` and `anInterruptedReadLeavesTheFileOpen`. Both passed before too.

**Cost.** `FileChannel` refuses direct transfers that are not aligned to the file system's block size. So with blocks over 4 KiB the calibration, and
over 64 KiB the checksum pass, use the page cache, as where `O_DIRECT` is refused. No such file system was tried.
