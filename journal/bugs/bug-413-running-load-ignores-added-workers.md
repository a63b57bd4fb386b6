# Bug 413: a running load ignored added workers

**Found by** the tester of the storage fixes (a model).

**Symptom.** A `COPY` that began on two workers failed with 53000 when one stopped, although two more had been added.

**Cause.** The seal chose substitutes from the placement of the load's start.

**Fix.** It uses the current one, as the commit does.

**Test.** `PinnedLoadsTest.runningLoadTakesAnAddedWorkerAsASubstitute` fails without the fix.
