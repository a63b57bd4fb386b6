package dev.trivet.exchange;

/**
 * The settings of a fragment's exchanges. They must be the same on every worker.
 *
 * @param batchRowCount the size of the batches that receivers return
 * @param minDirectBlockBytes smaller blocks travel in two hops; 0 for one hop only
 * @param compressesBlocks whether senders spend CPU time to save link time
 */
public record ExchangeOptions(
    int batchRowCount, int minDirectBlockBytes, boolean compressesBlocks) {}
