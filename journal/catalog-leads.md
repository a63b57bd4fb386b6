# Two leads that are limits

**A cut between only two coordinators.** Reproduced in one JVM. If one of them leads, the other receives no entries, and
refuses its clients with 57P03. The leader keeps its quorum with the third, and no answer is wrong. Serving would need
a relay of Raft's messages, or a transfer of leadership to the third coordinator. Neither was tried.

**`cluster up` exits with 0 on a catalog that gives 55000.** Its test query was `SELECT 1`, which needs no verified
catalog; the fix of bug 254 did not change that. It now reads `system.loads`, so it waits while that gives 57P03, and
prints the 55000 error with its remedies. The status stays 0: a failed start stops the nodes, and the documented next
step, `release_foreign_files`, needs them.
