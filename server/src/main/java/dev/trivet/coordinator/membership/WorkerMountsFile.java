package dev.trivet.coordinator.membership;

import dev.trivet.io.Disk;
import dev.trivet.node.NodeMessages.DirectoryMounts;
import dev.trivet.storage.RecordFiles;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The mount points of each worker's data directories, which a worker without its disks cannot know.
 * They are not in the catalog, because a coordinator admits workers without a quorum.
 */
final class WorkerMountsFile {
  private static final String FILE_NAME = "worker-mounts";

  record Contents(Map<String, DirectoryMounts> mountsByNode) {}

  private final Disk disk;
  private final Map<String, DirectoryMounts> mountsByNode;
  private volatile Contents saved;

  WorkerMountsFile(Disk disk) {
    this.disk = disk;
    saved = RecordFiles.readRecord(disk, FILE_NAME, Contents.class).orElse(new Contents(Map.of()));
    mountsByNode = new ConcurrentHashMap<>(saved.mountsByNode);
  }

  DirectoryMounts getMounts(String nodeId) {
    return mountsByNode.getOrDefault(nodeId, new DirectoryMounts(Map.of()));
  }

  /**
   * Keeps the directories that {@code reported} lacks, which the worker may have failed to open.
   */
  void recordMounts(String nodeId, DirectoryMounts reported) {
    DirectoryMounts merged = mountsByNode.merge(nodeId, reported, WorkerMountsFile::mergeMounts);
    if (!merged.equals(saved.mountsByNode.get(nodeId))) {
      saveContents();
    }
  }

  /** Concurrent updates share one write. After a failure, the next update writes them again. */
  private synchronized void saveContents() {
    Contents current = new Contents(Map.copyOf(mountsByNode));
    if (!current.equals(saved) && RecordFiles.tryWriteCopies(List.of(disk), FILE_NAME, current)) {
      saved = current;
    }
  }

  private static DirectoryMounts mergeMounts(DirectoryMounts earlier, DirectoryMounts later) {
    Map<String, List<String>> merged = new HashMap<>(earlier.mountsByDirectory());
    merged.putAll(later.mountsByDirectory());
    return new DirectoryMounts(merged);
  }
}
