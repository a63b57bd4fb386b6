# Bug 2164: a label took a default and NULL for the same rows

**Found by** an independent tester (a model).

**Symptom.** After `COPY t (id)`, the row `(1, NULL)` under the same label was acknowledged and not stored, although the
column had a default.

**Cause.** `COPY` and the loader hashed rows before the defaults, when an absent column is NULL.

**Fix.** `MultisetHash` has two sums, and equality of either is a proof. One covers the rows as they are stored, with
their defaults. The other covers the input: its values and its NULLs, but no absent column. One sum with a marker for
defaults was rejected, because a true retry after `ADD COLUMN ... DEFAULT` or `SET DEFAULT` would fail. A label of
formats 5 and 6 is compared by its old hash, so its true retry is still skipped. It did not store which columns were
absent, so the bug cannot be fixed for it.

**Test.** `LabelChecksumTest.distinguishesADefaultFromNull` and `LoaderLabelTest.distinguishesAnAbsentColumnFromNull`.
`StoredClusterTest` repeats labels of ded4da57.

**Cost.** About 24 more bytes for each label and table, with those of bugs 2172 and 2422. A labeled load hashes each
value with one more mixing step, and a skipped one evaluates its defaults. An unlabeled `COPY` or `INSERT` no longer
hashes at all. The loader of ded4da57 gets 42710 for a retry of a label that this release has hashed.

On a busy host, with this version and ded4da57 side by side, three labeled `INSERT ... SELECT` of 2 million rows took
12.3, 8.4 and 6.4 s, against 11.3, 8.6 and 5.9 s. After an upgrade of real processes, true retries of ded4da57's labels
were skipped, also after `DROP COLUMN`: `COPY` and `INSERT` with defaults, the loader with and without `--replace`, and a
transaction whose label included a view's state table.
