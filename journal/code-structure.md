# Modules, packages and terms

## Problem

`io`, `storage`, `expression` and `session` had 49 to 98 classes each, and only top-level packages were
checked for cycles. A coordinator had the whole package on its class path: 133 MB, of which DuckDB was 80.
Planners and kernels compared function names. "Load" and "block" had three meanings each.

## Packages

The four are split by job. The split exposed cycles that one package had hidden: a session's state held its
manager, a frame's codec read constants of the RPC layer, statistics called a scan's helper, and evaluators
asked the resolver which calls have kernels. Each was one member in the wrong class. `optimizer` and
`benchmark` had cycles with their own subpackages too. `LayeringTest` now refuses all such cycles.

The cost: about 650 declarations became public, because Java has no visibility between a package and all code.

## Modules

| Option | Result |
|---|---|
| Filter the coordinator's class path only | Nothing would stop a product class from using a benchmark's. `cluster up` already did. |
| Leave the benchmarks out of the package | `trivet demo` and `trivet benchmark` would stop working. |
| Modules, with their jars in `lib/benchmark` | Chosen. The two commands are services of the command line. |

Each node's class path is its module's libraries as Maven lists them. The cluster tests use the benchmarks'
helpers and the benchmarks use the in-process cluster, so the tests are a last module of their own.

## Functions

An enum of every scalar function would repeat the registry. `Intrinsic` has only those that a planner or a
kernel inspects; the others are opaque. Aggregates and window functions are enums. The steps of a statistic were
names such as `var_pop:exact:merge`, parsed by suffix; they are now a record. A further field of the call
was rejected, because each rewrite that copies a call could drop it. Names are still matched where SQL text is
resolved: in the binder, `Functions` and the registry.

## Time

The timeouts of calls are fixed fractions of `call_timeout_millis`, with the former constants as defaults. They
do not follow `failure_timeout_millis`: an operator who shortens that wants faster detection, not failed reads
from a busy disk. A call that lasts as long as its statement ends when its peer is declared unreachable.

Dates, sleeps and intervals come from the node's `Clock`. `LayeringTest` lists the exceptions: code that
measures CPU work, or that must agree with a timer of Netty or a monitor's timed wait. The timeouts of
futures run in real time too, so a manual clock cannot drive a whole cluster.

## Locks

A mutable field whose accesses all hold one lock has `@GuardedBy`. Error Prone cannot see that a callback
runs under its caller's lock, so five methods suppress the check, and a few fields have no annotation: those
read after their writers have ended, and those guarded by another object, as in `MemoryPool`.

## Ratis

`RatisWorkaroundTest` scripts Ratis's side of each workaround in the message path. It shows that each does
what it says, not that Ratis still needs it. The workarounds for its files, its read index and its failed
writes have their tests in `CorruptMemberStateTest`, `SnapshotStoreTest`, `CatalogRecoveryTest` and
`CoordinatorFailureTest`.

## Terms

docs/architecture.md defines them. "Block" stays with exchanges, because a setting shows it. "Rowset" is the term
of Doris and StarRocks for one load's rows in one bucket; "part" and "segment" were taken. "Slice" remains where it
is the standard term: a time slice, and a slice of a batch or an array. "Load" keeps its sense of traffic in the
names that users see: `trivet benchmark load` and `trivet.load_aware_planning`.
