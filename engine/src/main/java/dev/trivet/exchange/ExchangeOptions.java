package dev.trivet.exchange;

/**
 * The settings of a fragment's exchanges. All but {@code laneCount} must be the same on every
 * worker.
 *
 * @param batchRowCount the size of the batches that receivers return
 * @param minDirectBlockBytes smaller blocks travel in two hops; 0 for one hop only
 * @param compressesBlocks whether senders spend CPU time to save link time
 * @param laneCount the senders and the receivers of each of this worker's tasks
 */
public record ExchangeOptions(
    int batchRowCount, int minDirectBlockBytes, boolean compressesBlocks, int laneCount) {}
