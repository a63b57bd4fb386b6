/**
 * Replicates the catalog among the coordinators with Apache Ratis. Depends on {@code catalog} and
 * the engine's {@code io} and {@code node}.
 *
 * <p>Raft's messages travel over the node's transport, so they need the cluster secret, have no
 * port of their own, and are cut by injected partitions. Two things that Ratis does not give are
 * added here: reads that a quorum confirms every time, and a {@link
 * dev.trivet.catalog.raft.RestartGuard} against a member whose disk is empty or old.
 */
package dev.trivet.catalog.raft;
