# Bug 80: two releases had one protocol version

**Found by** the operator tester (a model).

**Symptom.** Nodes and loaders of 7026cb3 and 259d100 connected, showed `ready`, and then failed with internal errors.

**Cause.** Their messages differ, but both announce version 2.

**Fix.** This release announces 3. Real processes were mixed with those of 259d100, a loader and a worker in each
direction: each refused and named both versions. The two earlier releases cannot be changed, and still accept each
other.

**Test.** `ProtocolVersionTest`.
