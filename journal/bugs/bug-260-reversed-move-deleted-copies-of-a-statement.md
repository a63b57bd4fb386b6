# Bug 260: a reversed move deleted the copies of a running statement

**Found by** a tester (a model).

**Symptom.** A statement of a `REPEATABLE READ` transaction began while a worker had substitutes. That worker returned,
another was killed, and the statement failed with 72000.

**Cause.** Only the transaction's first replica map was leased. Once the load was back on that map, the collector
deleted the substitutes' copies. A running query also kept its first maps through all restarts, wherever its loads had
moved.

**Fix.** Coordinators report the maps of running statements, and the collector keeps those copies. A query that cannot
read a section reads the catalog again, and runs on the latest maps if its loads have moved, at most three times
(`MovedReplicaRetry`). That also covers a statement that took a map from a lagging catalog copy.

**Cost.** Such a query starts from its beginning. An error of an unreadable section comes one catalog read later.

**Tests.** `PinnedLoadsTest.statementKeepsTheCopiesOfAReversedMove` and `runningQueryOutlivesAllWorkersOfItsSnapshot`.
