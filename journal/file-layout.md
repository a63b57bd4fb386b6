# File layout: striped files and identical replicas

## Problem

A worker scans about half of its 16 buckets, with any date filter, and the slower of its two disks
sets the time. A seek costs as much as 1,600 bytes. A corrupt block must not fail a query, even
after the scan has emitted rows of the same section.

## Spreading a scan over the disks

Placing whole buckets or row groups on disks balances only on average, and a bucket of `sales` is a
single row group. Smaller row groups would repeat each chunk's model and add seeks. Striping the
file's bytes needs no knowledge of the data, and a section can still be copied to a worker with
another disk count. Only striping was built.

Measured with 8 buckets on two disks of 1.6 MB/s, as the busy seconds of the busier disk. The ideal
is the bytes divided by 3.2 MB/s.

| Stripe | 5 columns of `sales` | 7 columns, one quarter | 3 columns of `lots` |
|---|---|---|---|
| Ideal | 1.421 | 0.111 | 0.082 |
| 2 KB | 1.445 | 0.191 | 0.101 |
| 8 KB | 1.447 | 0.185 | 0.103 |
| **16 KB** | 1.456 | 0.182 | 0.099 |
| 64 KB | 1.464 | 0.172 | 0.100 |
| 512 KB | 1.498 | 0.183 | 0.131 |

The size matters less than expected; anything from 8 to 64 KB would do. A full scan is within 2.5%
of the ideal. The selective scan spends 40% of its time on seeks, two for each chunk: one for the
header and one for the pages. Keeping headers in memory would halve that, but they contain
dictionaries, which are table data, and figures with the cache off should not depend on those.

The cost: one failed disk loses the worker's copy of nearly every section, not of half.

## Identical replicas

If each replica sorted rows in their order of arrival, ties and row group boundaries would differ,
and a scan that met a corrupt page could not continue on the other replica. So messages carry a
writer identifier and a sequence number, workers order batches by them, row group limits are
constants, and the encoder is deterministic (a fixed sampling seed, `StrictMath`, the Java
Zstandard compressor). Failover is then a read of the same block elsewhere, and a coordinator can
compare checksums before it commits. Encoding once and copying the result would save half the
encoding, but would make the second replica wait for the first; it was not built.

## Load time

`trivet load` of scale factor 30 into 240 workers took 128.6 s while other work shared the machine
(load average 70 before the start). Nodes used about 2,200 CPU-seconds and the client 410, so even
an idle machine would need about 80 s. One worker's share in a fresh JVM took 6.0 CPU-seconds, of
which 1.1 were staging `sales` and 2.1 sealing it. The rest is mostly the smaller tables, whose
seals pay for the JIT.

- Gathering each bucket's rows from the writer's buffer was over a third of its profile, in cache
  misses. Scattering one column at a time, together with a branch-free bit writer, took the writer
  from 35-45 to 29-36 ns a value for keyed `sales` and from 47-57 to 24-35 for random (two
  alternating runs, 1,920 buckets).
- Writing spills in 128 KB requests in place of one per batch gained almost nothing: staging took
  884 and 586 ms against 933 and 622 ms, within the noise. Most of it is the per-message cost of
  RPC code that is not yet compiled.

## A fault that a test of large values found

The row sample held whole values. A load of 80 rows of 4 MB produced statistics larger than the
protocol's message limit and failed at its commit. The sample now has a budget of values and of
text bytes.
