/**
 * Workloads derived from TPC-H and TPC-DS. Their generators and queries come from Maven artifacts.
 * Runs are not audited, so their times are not comparable with published TPC results.
 */
package dev.trivet.benchmark.tpc;
