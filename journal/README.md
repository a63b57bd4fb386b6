# Journal

One entry for each design decision: the problem, the options with their numbers, and what failed. An entry describes
the code of its time. [docs/](../docs) describes the current product.

## SQL and its semantics

- [The SQL front end: an ANTLR grammar and our own binder, not Calcite](sql-front-end.md)
- [Subqueries become joins in the binder](subquery-unnesting.md)
- [Query structure that differed from PostgreSQL](query-semantics.md)
- [Errors that depend on the order of evaluation](evaluation-order.md)
- [Display scales and declared types](decimal-scales.md)
- [Logarithms of decimals](exact-logarithms.md)
- [Infinite dates and timestamps](infinite-dates.md)
- [Regular expressions](regular-expressions.md)
- [Recursive queries and computed series](recursive-queries.md)

## Planner

- [The plan search and its cost model](plan-search.md)
- [Cutting a segment, or spilling a fraction](segment-boundaries.md)
- [Estimates, and surviving wrong ones](cardinality-estimates.md)
- [Revising a running plan](replanning.md)
- [Rewrites that compete by cost](competing-rewrites.md)
- [Moving fewer columns and rows](late-lookups.md)
- [Replicating a build side](replication.md)
- [Sharing a partitioning, and joining build sides first](shared-partitioning.md)
- [Building later hash tables during a probe](concurrent-builds.md)
- [Runtime filters across the join graph](runtime-filters.md)
- [A cluster-wide threshold for limited sorts](top-threshold.md)
- [Hot keys of any type](hot-keys.md)
- [Skew in aggregates, windows and percentiles](skewed-operators.md)
- [Tracking rates, and shares for slow workers](node-shares.md)
- [Storing and spilling on the idler disks](disk-weighted-partitions.md)
- [Joins on OR and BETWEEN](derived-join-keys.md)

## Execution

- [Lanes, virtual threads and fragments](executor.md)
- [One task a worker, on all lanes](shared-lanes.md)
- [Packed rows from column domains](packed-rows.md)
- [Packing text keys by their patterns](string-patterns.md)
- [Precompiled expression kernels](expression-evaluator.md)
- [The Vector API: measured, not adopted](vector-api.md)
- [The join table](hash-join.md)
- [One join table for all lanes](shared-join-table.md)
- [Hash aggregation](aggregation.md)
- [Sorting and windows](sort-and-window.md)
- [Windows on workers with little memory](windows-on-small-workers.md)
- [Spilling in long runs](spill-runs.md)
- [No statement may exhaust a node's heap](memory-accounting.md)
- [Scheduling concurrent queries](query-scheduling.md)
- [Cancellation and preemption](cancellation.md)
- [JVM options for 240 workers on one host](jvm-options.md)
- [Page faults within pauses](pause-page-faults.md)

## Exchanges and links

- [The exchange protocol](exchange-protocol.md)
- [A hard exchange budget that follows the node](exchange-budget.md)
- [Compressing exchanges](exchange-compression.md)
- [One hop or two](two-hop-exchanges.md)
- [Priorities and rates on a real link](link-queue.md)
- [Sending bucket maps once](plan-deduplication.md)

## Storage and loads

- [File layout: striped files and identical replicas](file-layout.md)
- [File format 2: sorted sections and contiguous columns](file-format-2.md)
- [Column encodings: entropy-coded bins](column-encodings.md)
- [Scans: long runs for each column](scan-runs.md)
- [One queue and one thread for each disk](disk-queue.md)
- [The buffer cache, and shared scans](buffer-cache.md)
- [Moving scan work from a worker that falls behind](replica-reads.md)
- [What a seal trusts, and the memory that it takes](sealing.md)
- [Load speed on large workers](load-speed.md)
- [Loading files: in parallel, and without guessing](file-loader.md)
- [A label that stays set must not discard the next load](load-labels.md)
- [Deleting and updating rows](row-changes.md)
- [Keeping an old cluster as fast as a new one](aging.md)

## Catalog and failures

- [The catalog on Ratis](catalog-raft.md)
- [Identities of clusters, histories and loads](history-identity.md)
- [A commit must not destroy what its transaction did not see](transaction-conflicts.md)
- [Repair and collection by reconciliation](replica-repair.md)
- [Adding and retiring workers, and splitting buckets](resizing.md)
- [Failure detection](failure-detection.md)
- [Failure attribution](failure-attribution.md)
- [Mirroring segment outputs, or recomputing them](mirroring.md)
- [Resuming a long segment](checkpoints.md)
- [Checksums of temporary files](temporary-file-checksums.md)

## Clients and access

- [The client protocol: threads, cancellation and the PostgreSQL catalog](client-protocol.md)
- [Large results](large-results.md)
- [The first rows of a table](result-prefix.md)
- [Schemas, privileges and temporary tables](schemas-and-privileges.md)
- [Revoked access must hold](revoked-access.md)
- [Making a straggler plain among 240 workers](web-page.md)

## Code, tests and benchmarks

- [Modules, packages and terms](code-structure.md)
- [The differential tester](differential-tester.md)
- [Generating expressions for the differential tester](expression-generator.md)
- [An independent check of the guarantees under faults](fault-check.md)
- [Testing spills against the whole memory limit](spill-benchmark.md)
- [TPC-H beside DuckDB](tpch.md)
- [The baseline](baseline.md)
- [One results page](earlier-results.md)
- [A terabyte on 16 machines](terabyte.md)
