# Building later hash tables during a probe

## Problem

A segment whose output is a hash table runs while the later segment's other tables could already be built.
Doing both at once spends memory to fill the resources that one pipeline leaves idle.

## Design

Every build of a fragment starts at once, and a probe starts when its own tables are complete. The cost
model adds the vectors of concurrent phases, and counts their memory together. Nothing overlaps across a
stored boundary, whose purpose is to keep two sets of tables from being in memory together.

## What it gains alone

A patch that is not committed delayed `JoinPipelines.prepare` until the join's pipeline ran, which builds
the tables one after another. Runtime filters were off in both forms, because a build may wait for
another's filter. `dense-40`, keyed, scale factor 30, at `6cf494d`, on 4 machines with 8 vCPUs over a
tunneled network; seconds of three alternating runs.

| | q02 | q04 |
|---|---|---|
| One build at a time | 6.09, 6.44, 6.92 | 2.70, 2.54, 2.53 |
| All at once | 5.91, 6.22, 6.72 | 2.49, 2.46, 2.52 |

That is about 3%, less than was expected: the builds of Siltmark's queries are a small part of their
work, and each already keeps a resource busy. Overlapping the next fragment's builds too could gain no
more than that, and was not built.

Running builds at once has a cost that showed only with scarce memory: they compete for it
([segment-boundaries.md](segment-boundaries.md)).
