# Bug 94: three unexplained observations

**Found by** the reviewer (a model), in the journal.

**Claim.** Queries were three times slower for 14 minutes with idle CPUs. One socket leaked. A worker was `catching_up`
for a minute.

**So far.** Each was seen once, and none has been reproduced, so there is no test. No run has aimed at them yet.
