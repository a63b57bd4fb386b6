# Bug 2460: a lookup could prune rows below a checkpoint by a threshold that does not repeat

**Found by** an independent tester (a model), as a lead from reading. It was confirmed on a plan, and not as a wrong answer on a cluster.

**Symptom.** A checkpoint may lack the rows that a top-N threshold dropped only if every attempt finds the same threshold again. A site was accepted
although a lookup below it pruned its pending rows by a threshold that depended on a volatile later join.

**Cause.** `TopBounds.affects` looked only at the nodes with a filter. A bound that first arises in a projection has none, but the lookup above it uses it.

**Fix.** `affects` includes the exchanges that have a bound.

**Cost.** Such a plan gets a lower site, or none.

**Test.** `TopBoundsTest`.
