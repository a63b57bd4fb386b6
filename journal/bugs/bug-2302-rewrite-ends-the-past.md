# Bug 2302: a change of a type or of the distribution ends a table's past

**Found by** a model's reading of the manual (K2), and reproduced by an independent tester (a model) on ded4da57.

**Symptom.** After `ALTER COLUMN TYPE` or `SET DISTRIBUTED`, `FOR SYSTEM_TIME AS OF` gives 72000. Earlier deletions and a lossy cast are final.

**Cause.** Retained loads had no layout of their own, so the commit released them.

**Fix.** A rewrite removes all loads, so the loads of any one time have one layout. The history keeps it as a `PastLayout`, with its
statistics, for as long as one of its loads. It follows added and dropped columns. A read has the types of its time, because a cast
to today's type could fail or lose the values again. Keeping the old version as a dropped table was rejected: `UNDROP` would
prefer it to a table that was really dropped. Log entries of ded4da57 still release the history, whose files are gone.

**Test.** `UndoTest.pastRowsKeepTheirTypesAndDistributionAndFollowTheColumns`. `TableRewriteTest.pastEndsAtAChangeOfTypeOrDistribution` asserted the
limit; `pastOutlastsAChangeOfTypeOrDistribution` expects the exact rows at the same two steps.

**Cost.** The old rows take disk space for the retention time, as after `TRUNCATE`. Two fields in catalog format 7.
