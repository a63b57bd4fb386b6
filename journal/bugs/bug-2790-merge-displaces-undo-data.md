# Bug 2790: a merge releases the undo data

**Found by** a model, while fixing [bug 2560](bug-2560-substitutes-displace-undo-data.md). It showed on real processes, without a fault.

**Symptom.** The disks are 73% full, and a table gets its eighth load. Its merge takes them to 84% for a few seconds. Any commit in that time starts a round, which
releases a dropped table.

**Cause.** A merge could take half of the free space, and `ReleasePlan` counted its output beside its sources.

**Fix.** The output of a running merge, and replaced loads that snapshots still read, count as free like substitute copies, down to 12.5% of really free space.
While loads are retained, an optional merge leaves 15%.

**Test.** `ReleasePlanTest.outputOfARunningMergeCountsAsFreeUnlessTheDiskIsNearlyFull` and `mergeLeavesTheSpaceThatSparesRetainedRows`.

**Cost.** With retained loads and under 30% free, merges are smaller or wait. Those of tiny loads never wait.

**Still open.** A bucket split, or a rewrite without deleted rows, may still take 80% of the free space, and then displace retained data.
`splitLeavesTheSpaceThatSparesRetainedRows` is the expected failure. Left to try: let those wait too, which can delay a resize by the retention.
