package dev.trivet.benchmark.faults;

import dev.trivet.cluster.ClusterNode;
import dev.trivet.cluster.LocalCluster;
import dev.trivet.storage.table.FileInventory;
import dev.trivet.storage.table.StorageMessages.ListInventory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The holders and sizes of all stored sections, from the workers' inventories. */
final class SectionMap {
  /**
   * Lower bounds of a repair, from the profile's disk rates. They are 0 without throttles.
   *
   * @param clusterSeconds if all disks shared the reads and writes evenly
   * @param busiestSeconds the time of the worker with the most bytes that no other can read or
   *     write
   */
  record Roofline(long lostBytes, double clusterSeconds, double busiestSeconds) {}

  private record Section(long loadId, int bucket) {}

  private final LocalCluster cluster;
  private final Map<Section, List<String>> holderIds = new HashMap<>();
  private final Map<Section, Long> sectionBytes = new HashMap<>();

  SectionMap(LocalCluster cluster) {
    this.cluster = cluster;
    for (ClusterNode worker : cluster.getWorkers()) {
      for (var load : cluster.call(worker.getNodeId(), new ListInventory()).loads()) {
        load.files().forEach(file -> addFile(worker.getNodeId(), load.loadId(), file));
      }
    }
  }

  boolean arePartners(String firstId, String secondId) {
    return holderIds.values().stream()
        .anyMatch(ids -> ids.contains(firstId) && ids.contains(secondId));
  }

  /** With {@code isRestored}, {@code lostIds} themselves write the copies, and else substitutes. */
  Roofline computeRoofline(List<String> lostIds, boolean isRestored) {
    Map<String, Long> bytesByNode = new HashMap<>();
    long lostBytes = 0;
    for (var section : holderIds.entrySet()) {
      if (section.getValue().stream().anyMatch(lostIds::contains)) {
        long bytes = sectionBytes.getOrDefault(section.getKey(), 0L);
        lostBytes += bytes;
        section.getValue().forEach(nodeId -> bytesByNode.merge(nodeId, bytes, Long::sum));
      }
    }
    double totalRate = 0;
    double busiestSeconds = 0;
    for (ClusterNode worker : cluster.getWorkers()) {
      if (isRestored || !lostIds.contains(worker.getNodeId())) {
        totalRate += getDiskRate(worker);
        busiestSeconds =
            Math.max(
                busiestSeconds,
                bytesByNode.getOrDefault(worker.getNodeId(), 0L) / getDiskRate(worker));
      }
    }
    return new Roofline(lostBytes, 2 * lostBytes / totalRate, busiestSeconds);
  }

  private void addFile(String nodeId, long loadId, FileInventory file) {
    file.getBytesByBucket()
        .forEach(
            (bucket, bytes) -> {
              Section section = new Section(loadId, bucket);
              sectionBytes.put(section, bytes);
              holderIds.computeIfAbsent(section, _ -> new ArrayList<>()).add(nodeId);
            });
  }

  private static double getDiskRate(ClusterNode worker) {
    long rate = worker.hardware().throttles().diskBytesPerSecond() * worker.hardware().diskCount();
    return rate > 0 ? (double) rate : Double.POSITIVE_INFINITY;
  }
}
