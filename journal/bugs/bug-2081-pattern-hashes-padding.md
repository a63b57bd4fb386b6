# Bug 2081: a join hashed the padding of `bpchar` keys

**Found by** an independent tester (a model).

**Symptom.** `INTERSECT` of two tables with the same 1,000 codes returned no row, and `EXCEPT` all.

**Cause.** `KeyFormat` gave every key with a text pattern a layout, and `KeyCoder` hashed its words, which include trailing spaces.

**Fix.** Only a canonical key has a layout. The others go through `KeyHasher`, which normalizes them.

**The other users of keys** were read for the same mistake. Exchanges, buckets, spill partitions, runtime filters, index keys and distinct
sketches hash with `KeyHasher`. `GroupTable` and `InListEvaluator` normalize first. Sorts, peers and index bounds use `Keys.compare` and
`KeyPrefixes`. `StringCodes` and `PackedEqualityEvaluator` require a canonical type.

**Cost.** Such keys are hashed by their bytes.

**Test.** The second part of `equal_keys.sql`. The script passes.
