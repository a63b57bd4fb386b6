package dev.trivet.io;

/**
 * Derives a node's buffer sizes, request sizes and limits from its hardware, so that the same code
 * suits a worker with one lane and 48 MB and one with 16 lanes and 48 GB.
 *
 * @param memoryBytes the limit of the node's memory pool
 */
public record Sizing(long memoryBytes, int laneCount) {
  private static final long MIN_BUFFER_POOL_BYTES = 16_000_000;
  private static final double BUFFER_POOL_FRACTION = 0.05;

  /** Returns the size of the exchange and I/O buffers together, which lie outside the pool. */
  public long getBufferPoolBytes() {
    return Math.max(MIN_BUFFER_POOL_BYTES, (long) (memoryBytes * BUFFER_POOL_FRACTION));
  }

  /** Returns the part of the buffer pool that all scans share for reading ahead. */
  public long getReadAheadBytes() {
    return getBufferPoolBytes() / 2 - MIN_BUFFER_POOL_BYTES / 4;
  }

  /** Returns the part of the buffer pool for the blocks that exchange senders are filling. */
  public long getExchangeBlockBudgetBytes() {
    return getBufferPoolBytes() - getReadAheadBytes() - getExchangeWindowBudgetBytes();
  }

  /** Returns the part for exchange messages: a stream has two, beside one open block a lane. */
  public long getExchangeWindowBudgetBytes() {
    return (getBufferPoolBytes() - getReadAheadBytes()) * 2 / (2 + laneCount);
  }

  /** Returns the size of a scan's buffers, the unit in which it releases what it has read. */
  public int getScanBufferBytes() {
    return Math.clamp(getReadAheadBytes() / 64, 250_000, 2_000_000);
  }

  /** Returns the memory for the unsealed rows of all loads; the rest spills. */
  public long getStagingBytes() {
    return memoryBytes / 5;
  }

  /**
   * Returns the staged bytes beyond which a loader seals its rows in parts, to save space. Such a
   * load fills several column buffers anyway, so its parts add few seeks to a scan.
   */
  public long getMaxUndividedLoadBytes() {
    return Math.max(256 << 20, getStagingBytes());
  }

  /** Returns the bytes of a data file within which each column is contiguous. */
  public long getColumnBufferBytes() {
    return memoryBytes / 16;
  }

  /** Returns the staged bytes that a seal reads at once to sort them in memory. */
  public long getSealSortBytes() {
    return memoryBytes / 16;
  }

  /** Returns the memory of all files that are written at once: two large ones, and small ones. */
  public long getFileWriteMemoryBytes() {
    return (getColumnBufferBytes() + getSealSortBytes()) * 5 / 2;
  }

  /**
   * Returns the input bytes after which a seal or a copy starts another file. Staged rows shrink to
   * about half, so a large worker's file fits its column buffer. The minimum keeps files few.
   *
   * <p>A file also ends at a fiftieth of {@code freeBytes}. Without holes, a moved section is freed
   * only by a rewrite of the file's other sections, which then fits a disk that is 97% full.
   */
  public long getDataFileBytes(long freeBytes) {
    return Math.min(freeBytes / 50, Math.max(256 << 20, 2 * getColumnBufferBytes()));
  }

  /**
   * Returns the size of a sequential disk request of a load, a copy or a scrub: {@code
   * diskRequestBytes} as far as memory allows, and on flash enough to hide a request's CPU cost.
   */
  public int getBackgroundRequestBytes(long diskRequestBytes) {
    return Math.clamp(
        Math.min(memoryBytes / 1024, Math.max(diskRequestBytes, 1 << 20)), 64 << 10, 16 << 20);
  }

  /**
   * Returns the buffer of a lane that sends a query's rows to a load. With their copies, the
   * buffers of all lanes take a tenth of the pool.
   */
  public long getLoadBufferBytes() {
    return Math.min(16 << 20, memoryBytes / 30 / laneCount);
  }

  /**
   * Returns the size of a join table's pages, a power of two. Probes are fastest with few pages,
   * but a build needs a spare one, and no collection can start while one is being cleared.
   */
  public static int getTablePageBytes(long memoryBytes) {
    return Integer.highestOneBit(Math.clamp(memoryBytes / 32, 8 << 20, 32 << 20));
  }

  /** Returns the part of a query's grant for the blocks that wait for a slow receiver. */
  public static long getSendQueueBytes(long grantBytes) {
    return grantBytes / 32;
  }

  /**
   * Returns the stored rows of a split: what the lanes scan and join in about 0.1 s, but no more
   * than leaves 32 splits to a task with {@code taskRowCount} rows.
   */
  public static long getSplitRowCount(int laneCount, long taskRowCount) {
    return Math.clamp(taskRowCount / 32, 1, 1_000_000L * laneCount);
  }

  /** Returns the part of the pool for a worker's copies of small tables. */
  public static long getTableCopyCacheBytes(long memoryBytes) {
    return Math.min(memoryBytes / 64, 64 << 20);
  }

  /** Returns the part of the pool in which temporary files are written behind and read ahead. */
  public static long getSpillBufferBytes(long memoryBytes) {
    return memoryBytes / 16;
  }

  /**
   * Returns the most keys of a runtime filter. They take 8 bytes each until it is built, and the
   * filter is one array. Each task may contribute an equal share to a global filter.
   */
  public static long getMaxFilterKeyCount(long memoryBytes) {
    return Math.min(memoryBytes / 3 / Long.BYTES, 1 << 29);
  }
}
