# Bug 84: another cluster's directory of 7026cb3 is admitted without a replica (open)

**Found by** the model-labelled [review of replaced tests](../replaced-tests.md).

**Symptom.** A worker starts on another cluster's directory of 7026cb3 with equal buckets, row counts, sizes and ranges. If the other holder
runs but has lost the sections, the worker is admitted and serves those rows.

**Cause.** `LegacyLoadComparison.needsAbsentReplica` waits only for holders that have not answered.

**Status.** No fix was built. The intended one requires `trivet format --keep-data` for every section that no other checksum confirms. It would also
stop the partners of one emptied or foreign worker, which the existing upgrade tests expect to keep serving.

**Test.** `LegacyLoadComparisonTest.refusesOtherValuesOfEqualSizeIfTheReplicaHasLostTheSection` is an expected failure.
