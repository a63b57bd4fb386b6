# Bug 1080: a lost rack or host is taken for a query that crashes workers

**Symptom.** Three workers of one rack or host exit one after another, each during another run of a query. The query waits
15 s twice, and fails with 58000, although every section has a copy.

**Cause.** `CrashCounter` assumed that workers which fail together end the same run.

**Fix.** Exits count as one run while all are in one of several failure domains, and none is a confirmed crash. An exit in a
second domain makes all count again, so a query that does crash workers cannot go on through the cluster.

**Test.** `RackTest.queryOutlastsARackWhoseWorkersExitInSuccessiveRuns`.
