package dev.trivet.exchange;

/**
 * The settings of a fragment's exchanges. The first three must be the same on every worker.
 *
 * @param batchRowCount the size of the batches that receivers return
 * @param minDirectBlockBytes smaller blocks travel in two hops; 0 for one hop only
 * @param compressesBlocks whether senders spend CPU time to save link time
 * @param laneCount the senders and the receivers of each of this worker's tasks
 * @param maxQueueBytes the limit of the blocks that wait for credits while their senders continue
 * @param prefersReceivers whether a worker processes the rows and lookups that it has received
 *     before it sends more. Other workers wait for the former.
 */
public record ExchangeOptions(
    int batchRowCount,
    int minDirectBlockBytes,
    boolean compressesBlocks,
    int laneCount,
    long maxQueueBytes,
    boolean prefersReceivers) {}
