# Bug 254: `cluster up` stopped a restored coordinator beside empty ones

**Found by** the tester of the operator's fixes (a model).

**Symptom.** The documented remedy of bug 3 failed with "belong to different clusters".

**Cause.** The command failed at the first foreign worker, before the empty coordinators had copied the restored
catalog.

**Fix.** It gives them 45 s. A real mismatch is reported that much later.

**Test.** `CoordinatorRestoreTest`.
