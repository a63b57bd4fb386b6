# Bug 117: a frozen worker delayed DDL

**Found by** a model during the unreleased work, which recorded no steps.

**Symptom.** Seven kinds of DDL ran for 25 s beside a frozen worker. With one of three frozen, none took 1 s in two
runs. In an earlier run five did, at a load average over 100. With the only worker frozen, they took 2 to 3 s each.

**Cause.** Every snapshot and commit waited for a stable view of the workers, which lasts while over half of them are
missing.

**Fix.** Only statements that can use workers, and transactions with loads, wait for it. Parse does not either. One
delay is deliberate: a commit waits up to 2 s for two workers to record it (bug 84). With at most two workers, DDL
therefore takes 2 s until the frozen one is declared failed, about 10 s later.

**Test.** `TransactionTest.commitsDefinitionsWithoutWaitingForTheViewOfWorkers` fails without the fix.
