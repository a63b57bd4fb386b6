# Bug 255: coordinators can admit different processes of one node

**Found by** the tester of the operator's fixes (a model).

**Symptom.** With two processes of one `node_id` running, a restarted coordinator can keep the other one than its peers
do. Joins then fail with 08006. No answer was wrong.

**Cause.** `DuplicateNodeGuard` takes the process that connects first for the older one, separately on each node.

**Fix.** An incarnation starts with the time of the process's start. Once a displaced process returns, every node keeps
the lower incarnation. Clocks that differ can favor the newer process, but all nodes still agree. A worker also closes
its connection to a process that a coordinator has replaced by one at another address.

**Cost.** A restarted coordinator can use the duplicate until the original's next heartbeat.

**Test.** `DuplicateNodeOrderTest`, which was the expected failure. The tester's script passes.
