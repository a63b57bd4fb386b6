# Bug 150: `cluster up` reported another copy's nodes

**Found by** the operator tester (a model).

**Symptom.** A `DELETE` at the URL that a restored copy printed emptied the original.

**Cause.** A copy has the same ports, secret and node ids.

**Fix.** Before and after the start, each local node that answers must have the process id in this directory. A frozen
node delays each check by 3 s.

**Test.** `ClusterCommandTest.upOfACopyRefusesTheNodesOfTheOriginal`. It fails without the fix, and the reproduction
script passes with it.

A later tester (a model) found that `retire-worker` in the copy retired the original's worker. It and `add-workers` now make
the same check.
