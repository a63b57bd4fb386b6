# Bug 751: `cluster up` stops a cluster for one absent disk

**Found by** the tester (a model) who tried to break the fixes of bugs 280 and 512.

**Symptom.** SQL worked, but after 302 s `cluster up` failed with "3 of 4 nodes are ready", and stopped every node.

**Cause.** Since the fix of bug 512, a worker without a disk is `unreachable`, and `ClusterStarter` waits for all nodes.

**Fix.** `cluster up` asks unreachable workers for the status of their [disks](../disk-identity.md), does not wait for those that
have none, and prints each refusal. If SQL needs those workers, it warns and leaves the nodes running.

**Test.** `FormatCommandTest`.
