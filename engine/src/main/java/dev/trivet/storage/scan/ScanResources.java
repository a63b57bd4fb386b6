package dev.trivet.storage.scan;

import dev.trivet.io.disk.Disk;
import dev.trivet.storage.replica.ReplicaReader;
import dev.trivet.storage.replica.RowsetStore;
import java.util.List;

/** What all scans of a worker share. */
public record ScanResources(
    RowsetStore store,
    List<Disk> disks,
    ReplicaReader replicas,
    BufferCache cache,
    ScanBuffers buffers,
    SharedDeletions deletions) {
  /** Returns the resources of one scan or compaction, which retains its own {@code deletions}. */
  public ScanResources withNewDeletions() {
    return new ScanResources(store, disks, replicas, cache, buffers, new SharedDeletions());
  }
}
