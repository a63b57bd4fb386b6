# What a seal trusts, and the memory that it takes

## Domains

Packed rows take their field widths from each column's domain. The writer computed it, so a faulty
loader could commit a domain that excludes stored values.

| Option | Verdict |
|---|---|
| Send the claimed domains with the seal, and have workers verify them | Not built. The work is done three times, and the coordinator must still check that a claim is well formed (sorted, distinct strings). |
| Have the workers compute them from each row group | Chosen. Writers no longer collect domains. In a profile of 24 cold workers, the range took 0.4% of their CPU, and compiling the two new loops 0.8%. |

One claim still reached the domain: merges treat a range as a placeholder if the distinct count is 0.
The coordinator now refuses a count of 0 for a column in which the workers saw a value.

## Memory

An encoder needs up to 22 MB, and took it whether or not the pool had room. The headroom of a 48 MB
worker is 9.6 MB, so it cannot come from there, and forcing it into the accounts would fail queries.
Smaller row groups on smaller workers would make replicas differ.

The encoder now waits, and while it does, its bytes count against the limit at which queries spill.
It may fill the pool to 85%, five points above that limit, so a small load seldom waits. With no
query memory in use it proceeds, since waiting could not help. The cost to loads was not measured.
