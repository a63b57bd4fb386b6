# Bug 282: added workers freed no space on full disks

**Found by** a tester of resizing (a model).

**Symptom.** Three workers were 97% full. After three more were added and the move had ended, they were still 97%
full, and loads failed with 53100.

**Cause.** A worker frees moved sections by writing the file's remaining ones again. That failed for lack of space,
and was never retried.

**Fix.** `FileRewriter` starts a rewrite only if it fits, and retries the others. The inventory lists each file with
its unused bytes. If no rewrite fits a worker, `TemporaryMoves` gives one file's remaining sections to workers with
space. These are ordinary moves, so each section keeps two confirmed copies. The file is then deleted or rewritten,
and repair moves the sections back.

**Cost.** One entry for each file in an inventory. One file's sections cross the network twice, and
`moving_load_count` rises again meanwhile.

**Limit.** The other workers need room for one file's remaining sections.

**Rejected without a trial.** Punching holes: dead sections reappear after a restart, and would count as copies.
Deleting the file first: its sections would have one copy.

**Tests.** `MoveSpaceTest.addedWorkersFreeTheSpaceOfFullOnes` runs the plans on a model of the files, and
`LowFreeSpaceTest.rewriteThatDoesNotFitIsListedAndRunsOnceItFits` covers the worker. Both fail with the fix disabled.
The tester's script passes, also with one added worker.

**Since then,** holes have replaced the temporary moves and their tests ([bug 441](bug-441-large-file-keeps-unused-space.md)).
