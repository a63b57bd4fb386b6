# Bug 255: coordinators can admit different processes of one node

**Found by** the tester of the operator's fixes (a model).

**Symptom.** With two processes of one `node_id` running, a restarted coordinator can keep the other one than its peers
do. Joins then fail with 08006. No answer was wrong.

**Cause.** `DuplicateNodeGuard` takes the process that connects first for the older one, separately on each node.

**State.** Open: `DuplicateNodeKnownBugTest` is expected to fail. No fix has been tried yet.
