# Bug 151: `release_foreign_files` deleted rows of this catalog

**Found by** the operator tester (a model).

**Symptom.** The coordinators were rolled back to before a merge. The release succeeded, and the table gave XX001 for
good.

**Cause.** The merged load was foreign to this catalog, and held the only copy of its sources' rows.

**Fix.** The procedure fails with 55000, and names the tables, if any section of this catalog is on no running worker.
Commits are refused in that state, so such a table cannot be dropped first. The operator gives up its rows by passing
its name as an argument.

**Cost.** A release also fails while both holders of a section are down.

**Test.** `ForeignDirectoryTest.releaseKeepsRewrittenRowsUnlessTheirTableIsNamed`. The tester's script passes now.
