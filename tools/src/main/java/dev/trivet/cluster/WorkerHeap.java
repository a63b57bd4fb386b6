package dev.trivet.cluster;

import java.util.List;

/** The heap size and collector of a worker. journal/jvm-options.md has the measurements. */
record WorkerHeap(long memoryBytes, int laneCount) {
  private static final long MEGABYTE = 1 << 20;

  /** The smallest node's exchange and I/O buffers, plans, and young generation. */
  private static final long BASE_BYTES = 100 * MEGABYTE;

  /** A large node's buffers take a third of this; the rest is the collector's free space. */
  private static final double MIN_OVERHEAD_FRACTION = 0.15;

  private static final long MIN_LARGE_OVERHEAD_BYTES = 900 * MEGABYTE;
  private static final long MAX_YOUNG_BYTES_PER_LANE = 128 * MEGABYTE;

  /** Up to this size a full collection is short, and a concurrent collector's threads cost more. */
  private static final long MAX_SMALL_HEAP_BYTES = 2048 * MEGABYTE;

  private static final long MAX_REGION_BYTES = 32 * MEGABYTE;
  private static final int MIN_REGION_COUNT = 128;

  long getHeapBytes() {
    long overheadBytes =
        Math.max(
            (long) (memoryBytes * MIN_OVERHEAD_FRACTION),
            Math.min(memoryBytes / 2, MIN_LARGE_OVERHEAD_BYTES));
    return BASE_BYTES + memoryBytes + overheadBytes;
  }

  List<String> getSizeOptions() {
    return List.of(
        formatSize("-Xmx", getHeapBytes()),
        // The heap has one size, because every page that it returns faults again. Unlike -Xms,
        // these options also hold if the operator lowers -Xmx.
        "-XX:InitialRAMPercentage=100",
        "-XX:MaxHeapFreeRatio=100",
        "-XX:+UseTransparentHugePages");
  }

  List<String> getCollectorOptions() {
    long heapBytes = getHeapBytes();
    long youngBytes = Math.min(heapBytes / 4, laneCount * MAX_YOUNG_BYTES_PER_LANE);
    if (heapBytes <= MAX_SMALL_HEAP_BYTES) {
      return List.of(
          laneCount == 1 ? "-XX:+UseSerialGC" : "-XX:+UseParallelGC",
          "-XX:-UseAdaptiveSizePolicy",
          formatSize("-Xmn", youngBytes));
    }
    return List.of(
        "-XX:+UseG1GC",
        "-XX:MaxGCPauseMillis=30",
        // Large regions keep most buffers from being humongous objects, which take whole regions.
        formatSize(
            "-XX:G1HeapRegionSize=",
            Math.min(MAX_REGION_BYTES, Long.highestOneBit(heapBytes / MIN_REGION_COUNT))),
        // While a table is built the whole young generation survives, so its size bounds the pause.
        formatSize("-XX:NewSize=", youngBytes / 4),
        formatSize("-XX:MaxNewSize=", youngBytes / 2),
        "-XX:MaxTenuringThreshold=1",
        "-XX:G1ReservePercent=3");
  }

  private static String formatSize(String option, long bytes) {
    return option + bytes / MEGABYTE + "m";
  }
}
