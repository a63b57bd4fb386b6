# Bug 161: one error in a directory listing ended the scrubber

**Found by** the tester of the storage fixes (a model). The fix of bug 2 had exposed it.

**Symptom.** After one EIO in `getdents`, a flipped byte was never repaired, and the loss of the partner's disk lost
the table.

**Cause.** The scrubber now lists the data files every 5 s. A directory stream throws `UncheckedIOException`, which
`Disk` did not translate, and any unexpected exception ended the scrubber's thread.

**Fix.** `Disk` translates it. The scrubber also logs any other exception, and starts its pass again. There is no cost.

**Test.** `ImpairedDiskTest.anErrorInADirectoryStreamIsAnIoError`.
