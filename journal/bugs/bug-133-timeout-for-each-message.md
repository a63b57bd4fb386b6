# Bug 133: each protocol message had the whole timeout

**Found by** the reviewer (a model) by reading, and confirmed by a tester (a model).

**Symptom.** A statement with a timeout of 10 s ended after 14 s, when its Parse had waited 4 s.

**Cause.** Parse, Execute and Sync each started the timer anew.

**Fix.** `Session` adds up the time of a statement from its Parse to the commit at Sync. Time between the messages does
not count.

**Test.** `StatementOutcomeTest.givesTheCommitOnlyTheRestOfTheStatementTimeout`. On the old code it already fails at the
wait for the running record (bug 59). The script passes.
