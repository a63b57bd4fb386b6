# Bug 2191: a user erased audit rows by filling the history

**Found by** an independent tester (a model); it was the known fault K13.

**Symptom.** Long statements of an ordinary user removed the row of its own `DROP TABLE`, and the rows of all others.

**Cause.** The size limit dropped the oldest table, which had the rows of all users and statements.

**Fix.** The history has three series of tables (`HistorySeries`). DDL, grants and failed logins expire only by age. A
user's other statements beyond a quota go to a series that the size limit deletes first. DDL beyond a quota keeps its
row, with 300 characters of text. Deleting from the largest user within shared tables was rejected: it needs a rewrite,
and a flood of DDL would still erase that user's earlier DDL. Dropping new rows was rejected, because it hides later
DDL. The quotas are in memory, and start again with the coordinator.

**Test.** `AuditDurabilityTest.floodOfOneUserDeletesOnlyItsOwnLaterRows`.

**Cost.** A batch has up to three loads. The size limit no longer bounds the rows of DDL and failed logins, whose rate
the catalog's commits and the limit on logins bound. A user beyond its quota keeps its first rows of each period longer
than its later ones.
