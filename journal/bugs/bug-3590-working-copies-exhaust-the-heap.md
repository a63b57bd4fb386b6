# Bug 3590: concurrent grants exhausted a coordinator's heap

**Found by** an independent tester (a model), in the fix of [bug 3130](bug-3130-repeated-changes-of-one-object.md). No release has it.

**Symptom.** With 2 million grants on 1,000 tables, 12 sessions that each ran two `GRANT ... ON ALL TABLES` in a transaction ended the coordinator with `OutOfMemoryError`.

**Cause.** `GrantsEditor` allowed working copies of 2 million grants, at about 140 bytes each. Each session applies its own changes, outside its memory account.

**Fix.** The bound is 100,000. It includes added grants, and copies that reject their edit, which had doubled the time of cascading revocations. The bound changes no resulting state.

**Test.** `GrantsEditorTest` fails without the fix. The tester's script passes.

**Cost.** Past the bound, each edit copies its object again.
