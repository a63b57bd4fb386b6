# Bug 2852: a test of materialized views timed its host

**Found by** a full test run at a load average of 100 to 190.

**Symptom.** `MaterializedViewTest.refreshEqualsTheQueryUnderChangesAndFaults` exceeded its 120 s, and ended 225 s after that.

**Cause.** It sends over 3,000 statements in turn. On 8 shared cores it took 153 s at a load average of 90, and had not ended after 11 minutes at up to 450.
A profile of the second run shows no hang: the longest reply took 12 s, and the time is spread over planning and execution.
JUnit's timeout is an interrupt, which a read from a socket ignores. So the test went on until it next started a node, and a real hang would not have ended it.

**Fix.** The test was wrong, because no promise bounds that sum. The seed, the statements, the faults and the assertions are the same.
Each reply must now arrive within 60 s, which also ends a hang, and the whole test has 15 minutes.

**Cost.** The test no longer fails if all statements become a few times slower. Like every subclass of `ClusterFixture`, it still fails
if its JVM stalls for several failure timeouts, as one did at a load average of 390.
