# Bug 2421: a DELETE after a backup removed a later load

**Symptom.** Under `REPEATABLE READ`, `CALL trivet.backup` and then `DELETE` removed a load that the backup lacks. `TRUNCATE`
did so at either level. An independent tester, which is a model, found it.

**Cause.** The backup recorded no read, so the transaction was free to take a newer snapshot. It is the only statement that
returns or copies rows without passing `QueryCommands`.

**Fix.** It counts as a query of every table.

**Test.** `BackupIsolationTest`.

**Cost.** None.
