# Bug 2080: a checkpoint below a remote lookup was replayed on the wrong task

**Found by** an independent tester (a model).

**Symptom.** After one worker was killed, a join succeeded with a fifth of its rows missing.

**Cause.** Any task may read a checkpoint that feeds an exchange, because the exchange routes the rows again. A lookup leaves its probe
rows where they are, and a later aggregate and join relied on their partitioning. The lost task's buckets were spread over other tasks,
and the committed rows were read by their old task index.

**Fix.** While such a checkpoint has committed ranges, no task is removed: the lost one moves whole to its mirror, as it does for a
stored output. The rows are therefore read only under the partitioning that they were made with. Refusing the site would also have been
right, but such plans have no other, and would repeat all their work. See [row-placement.md](../row-placement.md).

**Cost.** In such a resumed attempt, one worker runs two tasks.

**Test.** `RowPlacementTest`, with `JOIN_OF_GROUPS` after each lookup. The script passes.
