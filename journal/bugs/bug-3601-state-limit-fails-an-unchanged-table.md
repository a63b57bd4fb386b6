# Bug 3601: after 17 concurrent changes, a load of an unchanged table failed

**Found by** an independent tester (a model). The fix of [bug 3360](bug-3360-copy-through-a-view-of-another-schema.md) caused it, and no release has it.

**Symptom.** A transaction copied 17 staging tables, and another session dropped each after it was read. The next `INSERT` gave 40001, and called its unchanged table altered.

**Cause.** `CopiedColumns` represented each state beyond the 16 that it retains by the empty one.

**Fix.** It retains one more state, and the names whose columns differ from that one's in any later outdated state.

**Test.** `ConcurrentDefinitionTest.loadsAnUnchangedTableAfterManyDropsOfCopiedTables` and `refusesCopyOfColumnsThatOnlyAMergedStateHad`.

**Cost.** From the 18th such change on, each one makes the transaction compare all relations. The set holds up to 100,000 names, counted once for each role and
once without one. Beyond that, or under a role that the transaction first uses after the 17th change, reads give 40001 with a message of their own.
