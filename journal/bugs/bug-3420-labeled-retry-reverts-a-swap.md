# Bug 3420: the retry of a labeled transaction reverted a swap

**Found by** an independent tester (a model). Release ded4da57 has it too.

**Symptom.** A transaction inserted a labeled row and swapped two tables or schemas. Its retry skipped the row, swapped again
and committed, so the old rows were live again. Swaps of views, columns and owners did the same, and a repeated `UNDROP` restored an older table.

**Cause.** Beside a skipped load, the catalog refused only deletions.

**Fix.** At the commit, `SkippedLoadGuard` compares the objects before and after the transaction. It gives 42710 if an existing one gets
another name, schema or owner, if one of its columns is renamed, or if a table is undropped. Objects that the transaction creates or replaces are exempt, so replacing a
view through a backup name still repeats. So are temporary ones. The check is outside the entry, because released logs must replay as before.

A retry still applies its loads without a label, and drops were [bug 3680](bug-3680-retry-drops-a-promoted-view.md).

**Test.** `LoadLabelTest.refusesASkippedLoadWith*`, and `skipsALoadBesideIdempotentDefinitions` for the retries that must still commit.

**Cost.** A commit that skips a load and edits objects applies its changes to a copy of the catalog once more.
