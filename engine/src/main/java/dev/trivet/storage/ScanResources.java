package dev.trivet.storage;

import dev.trivet.io.Disk;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** What all scans of a worker share. */
record ScanResources(
    SectionStore store,
    List<Disk> disks,
    ReplicaReader replicas,
    BufferCache cache,
    ScanBuffers buffers,
    SharedDeletions deletions,
    long scanId) {
  private static final AtomicLong LAST_SCAN_ID = new AtomicLong();

  /** Returns the resources of one scan or compaction, which reuses only its own deletion reads. */
  ScanResources withNewDeletions() {
    return new ScanResources(
        store, disks, replicas, cache, buffers, deletions, LAST_SCAN_ID.incrementAndGet());
  }
}
