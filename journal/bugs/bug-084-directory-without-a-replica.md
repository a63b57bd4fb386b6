# Bug 84: another cluster's directory of 7026cb3 is admitted without a replica

**Found by** the model-labelled [review of replaced tests](../replaced-tests.md). It was a regression from 4b242d6e.

**Symptom.** A worker starts on another cluster's directory of 7026cb3 with equal buckets, row counts, sizes and ranges. If the other holder
runs but has lost the sections, or the cluster has one worker, the worker is admitted and serves those rows.

**Cause.** `LegacyLoadComparison` waited only for holders that had not answered, and the comparison with the catalog's sketches had been deleted.

**Fix.** A section that should have a replica needs an equal checksum from another worker, or `trivet format --keep-data`. Once all members have
answered, the worker logs that remedy, and `cluster up` prints it and does not wait for the worker. A cluster of one worker must upgrade without a
declaration, so `SingleCopyCheck` compares its rows with the sketches again, as 4b242d6e did.

**Cost.** At an upgrade from 7026cb3, the partners of an emptied or foreign worker need the declaration, as those of a dead one already did.
`LegacyLoadComparisonTest.refusesOnlyTheWorkerThatContradictsTheCatalog` expected such a partner to be admitted, and now checks it with and without the declaration.
Three tests of other verdicts had such a partner too, and now declare it.

**No evidence** exists in two cases, which 4b242d6e admitted too. The catalog has no checksum of a load, so nothing but a declaration at every healthy upgrade
could refuse them: a single worker's foreign files whose values change no sketch, and both replicas from the same other cluster with equal sizes and ranges.

**Test.** `LegacyLoadComparisonTest.refusesOtherValuesOfEqualSizeIfTheReplicaHasLostTheSection`, and in `LegacyDirectoryTest`
`workerWhoseReplicaIsLostIsAdmittedOnlyOnceItsFilesAreDeclared` and `onlyWorkerIsComparedWithTheSketches`. On real processes upgraded from 7026cb3, healthy clusters of
one and two workers needed no step, and the directory with `west` for `east` was refused in both.
`refusesTwoReplicasOfTheSameOtherCluster` is the expected failure of the remainder.
