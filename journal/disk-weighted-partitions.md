# Storing and spilling on the idler disks

## Problem

Repartitioned rows were divided equally, since joining them needs no disk. A plan that spills or stores
them then writes as much on a one-disk worker as on a two-disk one. On `dense-40` that is 400 MB/s in place
of 720.

## Options

| Option | Why not, or why |
|---|---|
| Send a one-disk worker's output blocks to another worker's disk | Each byte crosses a link twice more, and a stored output is lost if either worker fails. Not built. |
| Always divide repartitioned rows by disk rate | Plans that write nothing would leave half of a one-disk worker's link, CPU and memory unused. |
| **Divide them by disk rate if the plan writes, and if the search then finds it faster** | The rows cross the link anyway, so they reach the idler disk for nothing. Two-disk workers hold 11% more of each table. |

Such a plan is searched twice, which doubles its planning time.

## What it gains alone

`trivet benchmark shapes --variants no_disk_weighted_partitions` on `dense-40-12mb`, random layout, scale
factor 30, at `6cf494d`, on 4 machines with 8 vCPUs over a tunneled network. Median (worst) seconds of
three alternating runs.

| | q02 | q07 | q12 | Geometric mean |
|---|---|---|---|---|
| By disk rate | 26.22 (26.81) | 13.62 (14.22) | 8.50 (8.91) | 1 |
| Equally | 33.95 (34.09) | 18.78 (19.84) | 11.02 (11.07) | 1.32 |

The ceiling is 1.8x, for a plan that does nothing but write and read. The forced strategies get the same
choice, so it also makes `materialize_all` a faster rival on mixed clusters.
