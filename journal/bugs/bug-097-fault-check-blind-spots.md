# Bug 97: the fault check could not see a lost `UPDATE` or `DELETE`

**Found by** the reviewer (a model).

**Symptom.** Its row changes restore the same rows within each transaction, so losing a whole one changes no answer.
Each fault ended before the next began, and no write had a timeout that was checked.

**Fix.** `trivet benchmark faults --overlap` runs new schedules beside the unchanged ones. A kill, freeze or partition
of another node strikes during each fault. One more client inserts, updates and deletes single rows, and `LedgerChecker`
replays its requests. A third of its rows have a timeout of 1 s. While two faults overlap, errors are excused, but no
wrong row, lost commit or late reply is.

**Test.** `LedgerCheckerTest` and `SeededFaultTest.overlappingFaultsLoseNoLoadUpdateOrDelete`. The planted bug
`deletion-acknowledged-but-not-stored` gave 58 violations of `DURABILITY`.
