# Bug 105: a cut-off coordinator served revoked users, and guesses over many names had no limit

**Found by** the reviewer (a model), in [revoked-access.md](../revoked-access.md).

**Revocation.** Fetches were checked against the local catalog, which a partition keeps old. Each fetch now costs a
quorum read, and a statement over 1 s old repeats it each second while it sends rows. Without a quorum it gets 57P03,
although its result is complete. Canceling every running query at the loss of the quorum was rejected: one that delivers
nothing reveals nothing, and the quorum may return in time.

**Logins.** Failures were counted for each address and name. An address now also has a limit of 60, and then one a
second. Users who have logged in from it are exempt, so a client behind a shared address can delay only first logins.

**Test.** `CutOffAccessTest` fails without the fix. `LoginThrottleTest` covers the new limit.
