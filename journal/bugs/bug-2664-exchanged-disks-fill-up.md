# Bug 2664: a running worker whose disks exchange directories fills them

**Found by** an independent tester (a model). ded4da57 was not run.

**Symptom.** Two intact disks, 60% full, are mounted at each other's directories. The worker stays `catching_up` with full disks, and the
cluster's undo data is released.

**Cause.** `DiskGuard` accepted both as moved, but `SectionStore` looked for each part at its old directory. Repair copied everything again,
and the old parts counted as neither free nor damaged.

**Fix.** A worker restarts itself when a disk that it has accepted is at another of its directories. A start finds the parts on any disk.

**Test.** `ExchangedDisksTest`.

**Cost.** One restart of that worker.
