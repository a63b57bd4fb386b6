# Bug 4600: a test waited for the deletion of a file that is kept

**Found by** one full test run, in which `ForeignDirectoryTest.unusedFilesOfAnEarlierReleaseAreKeptAcrossRestarts` timed out.

**Cause.** The test took every new file of the worker for one of its table `later`. In that run the worker also logged that it keeps load 564, which is not
among the foreign directory's loads. Its id is from before cluster ids, so a worker with another cluster's files hides it and does not delete it
([bug 84](bug-084-directory-without-a-replica.md)). Load 564 is one of the stored cluster's own, which the test has dropped.
What wrote its file after the test had listed the others is **not proved:** a repair copy, or a thread of the killed worker, which runs in the test's JVM.
160 repetitions under load neither failed nor logged that line.

**Fix.** The test waits only for the new files whose load ids belong to this cluster. It still requires that there is one, and that all foreign files stay.
A second model found it as strict for those promises (model-labelled). It no longer notices a stray file with a legacy id, which would hide a write that outlives `killNode`.
