# Bug 1202: an aggregate failed with 53200 instead of spilling

**Symptom.** Two lanes with 8 MB grouped by 300,000 dense keys, and failed in eight of eight runs.

**Cause.** A growing group table reserves twice its size. At some capacity an array over all keys replaces its slots, and can be
twice as large as the doubled slots. The excess was charged as a working set, which cannot be refused.

**Fix.** `GroupStates.tryReserve` includes the array.

**Test.** `CachePressureTest`, with two lanes.
