# A lead that is a limit

**`cluster up` exits with 0 on a catalog that gives 55000.** Its test query was `SELECT 1`, which needs no verified
catalog; the fix of bug 254 did not change that. It now reads `system.loads`, so it waits while that gives 57P03, and
prints the 55000 error with its remedies. The status stays 0: a failed start stops the nodes, and the documented next
step, `release_foreign_files`, needs them.
