# Bug 751: `cluster up` stops a cluster for one absent disk

**Found by** the tester (a model) who tried to break the fixes of bugs 280 and 512.

**Symptom.** SQL worked, but after 302 s `cluster up` failed with "3 of 4 nodes are ready", and stopped every node.

**Cause.** Since the fix of bug 512, a worker without a disk is `unreachable`, and `ClusterStarter` waits for all nodes.

**Open.** That fix stays, because the earlier bug hid acknowledged rows. No fix has been tried, and there is no test.
