package dev.trivet.node;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Request;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;

/**
 * What a node's process and data directories hold. It shows whether anything grows with age.
 *
 * @param heapBytes the heap in use after a full garbage collection
 * @param descriptorCount the open files and sockets, or 0 on a system that does not report them
 */
public record NodeFootprint(
    long heapBytes, int threadCount, long descriptorCount, long fileCount, long fileBytes) {
  /** Asks any node for its footprint. The node pauses for a full garbage collection. */
  @MessageId("node.measure_footprint")
  public record MeasureFootprint() implements Request<NodeFootprint> {}

  static NodeFootprint measure(List<Disk> disks) {
    System.gc();
    long heapBytes =
        ManagementFactory.getMemoryPoolMXBeans().stream()
            .map(MemoryPoolMXBean::getCollectionUsage)
            .filter(Objects::nonNull)
            .mapToLong(MemoryUsage::getUsed)
            .sum();
    LongSummaryStatistics files =
        disks.stream().flatMapToLong(Disk::listFileSizes).summaryStatistics();
    return new NodeFootprint(
        heapBytes,
        ManagementFactory.getThreadMXBean().getThreadCount(),
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            ? unix.getOpenFileDescriptorCount()
            : 0,
        files.getCount(),
        files.getSum());
  }
}
