package dev.trivet.storage;

import dev.trivet.io.Disk;
import java.util.List;

/** What all scans of a worker share. */
record ScanResources(
    SectionStore store,
    List<Disk> disks,
    ReplicaReader replicas,
    BufferCache cache,
    ScanBuffers buffers,
    SharedDeletions deletions) {
  /** Returns the resources of one scan or compaction, which retains its own {@code deletions}. */
  ScanResources withNewDeletions() {
    return new ScanResources(store, disks, replicas, cache, buffers, new SharedDeletions());
  }
}
