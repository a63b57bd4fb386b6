# Bug 94: three unexplained observations

**Found by** the reviewer (a model), in the journal.

**Claim.** Queries were three times slower for 14 minutes with idle CPUs. One socket leaked. A worker was `catching_up`
for a minute.

**So far.** Each was seen once, and none has been reproduced, so there is no test.

**An attempt** by an independent tester (a model) on ded4da57 killed six workers under load. The nodes' socket counts did not grow (11, 7, 7 and 7
before; 9, 7, 7 and 5 after), and each worker was `ready` after 10 to 19 s. The host was overloaded, so the slowdown could not be judged.

**CPU use after a timeout.** After three timeouts of queries over `generate_series(1, 900000000000)`, the nodes once used over 3 CPU-seconds in 4 s.
In four repetitions with the time of each thread, no query kept running. The highest use was under 2 CPU-seconds, of which the JIT compiler had 1.2.
