# 1050: a striped outer lookup failed when its table spilled

**Symptom.** Seed 399 of the differential tester raised XX000, "a value lies outside the domain". No release had the bug.

**Cause.** When a [striped](../striped-keys.md) table spills, whole probe rows go to the owners. A key that is NULL or outside the
build's domain gets a NULL local key there, but that column was declared not nullable, so the spill could not pack it.

**Fix.** The owner's join declares it nullable. `RemoteLookupTest` now underestimates its
build sides, since no lookup is planned for a table that is expected to spill.
