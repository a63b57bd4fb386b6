# Journal

Each entry records one design decision: the problem, the options with their measurements, and what failed. Its figures are those of its
time. The [docs](../README.md#documentation) describe the current product. [bugs/](bugs) has one entry for each bug, by number, and the
open ones are in the [known issues](../docs/known-issues.md).

## Whole-system measurements

- [The baseline](baseline.md)
- [Figures of earlier builds](earlier-figures.md)
- [Measuring the new data path](final-figures.md)
- [Waits under load, before and after the new data path](waits-under-load.md)
- [1 TB on 24 machines](terabyte.md)
- [Dashboard traffic](dashboard-traffic.md)
- [TPC-H beside DuckDB](tpch.md)
- [Where the time goes on 240 workers](where-the-time-goes.md)
- [What the fixes cost](cost-of-the-fixes.md)
- [A model on one machine that shows the waiting](pinned-profiles.md)
- [Testing spills against the whole memory limit](spill-benchmark.md)
- [Keeping an old cluster as fast as a new one](aging.md)
- [Generating and verifying Siltmark without DuckDB](generator-and-oracle.md)
- [Naming every wait](named-waits.md)

## Planning

- [The plan search and its cost model](plan-search.md)
- [Estimates, and surviving wrong ones](cardinality-estimates.md)
- [Rewrites that compete by cost](competing-rewrites.md)
- [Cutting a segment, or spilling a fraction](segment-boundaries.md)
- [Sharing a partitioning, and joining build sides first](shared-partitioning.md)
- [Planning time of large join graphs](planning-time.md)
- [Telling the planner what is cached](cached-scan-costs.md)
- [Tracking rates, and shares for slow workers](node-shares.md)
- [Equal scans on unequal disks](replica-shares.md)
- [Revising a running plan](replanning.md)
- [Replicating a build side](replication.md)
- [Copies of small tables on every worker](table-copies.md)
- [Computing expressions on a build side](early-projections.md)
- [Joins after a limited sort](deferred-joins.md)
- [Moving fewer columns and rows](late-lookups.md)
- [Skew that a join or a rewrite hides](inherited-skew.md)
- [Hot keys of any type](hot-keys.md)
- [Storing and spilling on the idler disks](disk-weighted-partitions.md)
- [Rewrite rules and shared subplans](rewrite-rules.md)

## Joins

- [What assumes where rows are, against each way in which they travel](row-placement.md)
- [The join table](hash-join.md)
- [One join table for all lanes](shared-join-table.md)
- [Lookup joins, array tables and chains](lookup-joins.md)
- [Compact tables, payload dictionaries and branch-free pairs](compact-tables.md)
- [Remote lookups](remote-lookups.md)
- [Lookups that wait by owner](streamed-lookups.md)
- [Striped keys for a lookup's build side](striped-keys.md)
- [Top-N thresholds for remote lookups](lookup-thresholds.md)
- [Checking the prices of exchanges after the kernels changed](exchange-prices.md)
- [Joins on ranges and disjunctions](join-indexes.md)
- [Runtime filters across the join graph](runtime-filters.md)
- [Runtime filters by a key's range](range-filters.md)
- [Building later hash tables during a probe](concurrent-builds.md)
- [Running small buckets together](bucket-groups.md)
- [Buckets that keep integer keys dense: estimated, not built](dense-buckets.md)

## Other operators, and the executor

- [Lanes, virtual threads and fragments](executor.md)
- [One task a worker, on all lanes](shared-lanes.md)
- [Packed rows from column domains](packed-rows.md)
- [Packing text keys by their patterns](string-patterns.md)
- [Hash aggregation](aggregation.md)
- [Approximate distinct counts](approximate-counts.md)
- [Aggregates and windows in cache-sized partitions](radix-partitions.md)
- [Sorting and windows](sort-and-window.md)
- [Skew in aggregates, windows and percentiles](skewed-operators.md)
- [A cluster-wide threshold for limited sorts](top-threshold.md)
- [Spilling in long runs](spill-runs.md)
- [Precompiled expression kernels](expression-evaluator.md)
- [The Vector API: measured, not adopted](vector-api.md)
- [A profile by operator, on virtual threads](operator-profile.md)
- [Joins in slices of the stored order](slices.md)
- [Moving work to whoever is free](splits.md)

## Exchanges and the network

- [The exchange protocol](exchange-protocol.md)
- [A hard exchange budget that follows the node](exchange-budget.md)
- [Compressing exchanges](exchange-compression.md)
- [One hop or two](two-hop-exchanges.md)
- [What a message costs a small worker](message-cost.md)
- [Priorities and rates on a real link](link-queue.md)
- [Sending bucket maps once](plan-deduplication.md)
- [Large results](large-results.md)

## Storage

- [File layout: striped files and identical replicas](file-layout.md)
- [File format 2: sorted sections and contiguous columns](file-format-2.md)
- [Column encodings: entropy-coded bins](column-encodings.md)
- [Ranks in fixed classes: data format 4](rank-encoding.md)
- [Scans: long runs for each column](scan-runs.md)
- [Prefetching a task's later scans](scan-prefetch.md)
- [Sharing disk reads between the scans of one query](shared-reads.md)
- [One queue and one thread for each disk](disk-queue.md)
- [The buffer cache, and shared scans](buffer-cache.md)
- [Packed pages in the buffer cache](packed-cache.md)
- [What a seal trusts, and the memory that it takes](sealing.md)
- [Deleting and updating rows](row-changes.md)
- [Checksums of temporary files](temporary-file-checksums.md)
- [The CPU time and the space of a bulk load](load-cpu.md)
- [Never releasing retained data early](retained-space.md)

## Memory and scheduling

- [No statement may exhaust a node's heap](memory-accounting.md)
- [Scheduling concurrent queries](query-scheduling.md)
- [Sharing by weight](sharing-by-weight.md)
- [Cancellation and preemption](cancellation.md)
- [JVM options for 240 workers on one host](jvm-options.md)
- [An ahead-of-time cache for hosts with many workers](aot-cache.md)

## Failures

- [Failure detection](failure-detection.md)
- [Failure attribution](failure-attribution.md)
- [Degraded workers](degraded-workers.md)
- [Moving scan work from a worker that falls behind](replica-reads.md)
- [Mirroring segment outputs, or recomputing them](mirroring.md)
- [Resuming a long segment](checkpoints.md)
- [Repair and collection by reconciliation](replica-repair.md)
- [Racks](racks.md)
- [Adding and retiring workers, and splitting buckets](resizing.md)
- [Disk identity](disk-identity.md)
- [One table decides whether a node was restored](restore-detection.md)
- [A third witness for commits and for coordinators](third-witness.md)
- [Identities of clusters, histories and loads](history-identity.md)
- [What deletes or truncates a coordinator's files](destructive-operations-catalog.md)
- [What deletes a worker's data, and why a pause is safe](destructive-operations-storage.md)
- [Reading the past without keeping merged files](undo.md)
- [Online backup](backup.md)

## Catalog and transactions

- [The catalog on Ratis](catalog-raft.md)
- [A lead that is a limit](catalog-leads.md)
- [The catalog of objects, and access control](catalog-objects.md)
- [Defaults, keys and rewrites in ALTER TABLE](table-definitions.md)
- [Schemas and temporary tables](schemas-and-temporary-tables.md)
- [A commit must not destroy what its transaction did not see](transaction-conflicts.md)
- [A label that stays set must not discard the next load](load-labels.md)
- [Revoked access must hold](revoked-access.md)
- [The query history](query-history.md)
- [Enforced keys and checks](enforced-keys.md)

## SQL

- [The SQL front end: an ANTLR grammar and our own binder, not Calcite](sql-front-end.md)
- [Query structure that differed from PostgreSQL](query-semantics.md)
- [Subqueries become joins in the binder](subquery-unnesting.md)
- [Errors as values in the plan that runs after an error](errors-as-values.md)
- [Display scales and declared types](decimal-scales.md)
- [Logarithms of decimals](exact-logarithms.md)
- [Regular expressions](regular-expressions.md)
- [MERGE, and the catalog that dbt reads](merge-statement.md)
- [Reusing results while sales arrive](result-reuse.md)
- [Recursive queries and samples](recursion-and-samples.md)
- [Materialized views](materialized-views.md)
- [Letter case and character classes](letter-case.md)
- [A recursive type, and arrays](type-system.md)

## Clients and files

- [The client protocol: threads, cancellation and the PostgreSQL catalog](client-protocol.md)
- [Loading files: in parallel, and without guessing](file-loader.md)
- [Load speed on large workers](load-speed.md)
- [Loading from S3, and exporting Parquet](files-in-and-out.md)
- [Making a straggler plain among 240 workers](web-page.md)

## Checks

- [An independent check of the guarantees under faults](fault-check.md)
- [An independent check of loading, table definitions and the new SQL](feature-check.md)
- [Records of requests, checked against the promises](promise-check.md)
- [The reproduction scripts on this round's package](reproduction-scripts.md)
- [The differential tester](differential-tester.md)
- [Generating expressions for the differential tester](expression-generator.md)
- [Are the replaced tests as strict?](replaced-tests.md)
- [Promises that became weaker](weakened-promises.md)
- [The bugs that a3b67e70 fixed or named](unreleased-work.md)
- [Independent checks of keys, rewrite rules, letter case and printing](independent-checks-sql.md)
- [Independent checks of loads, splits and retained data](independent-checks-storage.md)
- [Independent checks of arrays](independent-checks-arrays.md)
