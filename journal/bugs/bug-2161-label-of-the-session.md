# Bug 2161: the loader skipped new rows under a label from its URL

**Found by** an independent tester (a model).

**Symptom.** With `trivet.load_label` in the URL, a file with other rows gave exit status 0 and was not stored.

**Cause.** The loader sent a checksum only with `--label`, and the commit accepted a skipped load without one.

**Fix.** The loader reads the label from its session, and the server tells it whether and how to hash. A session cannot
commit a labeled load without a checksum (55000), whatever its client.

**Test.** `LoaderLabelTest.comparesTheRowsUnderALabelOfTheSession` and
`LabelChecksumTest.refusesToCommitALabeledLoadWithoutAChecksum`.

**Cost.** Two more round trips for each `trivet load`. A label that ded4da57 committed in this way has no checksum, so
even its true retry gives 42710.
