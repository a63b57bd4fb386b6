/**
 * Runs a whole cluster on one machine, each node as a detached JVM on loopback. Depends on {@code
 * io} and {@code node}, and reaches the nodes only through their files, signals and RPCs.
 *
 * <p>All state is in the {@link dev.trivet.cluster.ClusterDirectory}, so any process can open a
 * {@link dev.trivet.cluster.LocalCluster} that another one started.
 */
package dev.trivet.cluster;
