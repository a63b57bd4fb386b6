package dev.trivet.storage.scan;

import dev.trivet.io.disk.Disk;
import dev.trivet.storage.file.SectionStore;
import dev.trivet.storage.repair.SectionReader;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** What all scans of a worker share. */
public record ScanResources(
    SectionStore store,
    List<Disk> disks,
    SectionReader replicas,
    BufferCache cache,
    ScanBuffers buffers,
    SharedDeletions deletions,
    long scanId,
    @Nullable ParsedIndexes indexes) {
  private static final AtomicLong LAST_SCAN_ID = new AtomicLong();

  public ScanResources(
      SectionStore store,
      List<Disk> disks,
      SectionReader replicas,
      BufferCache cache,
      ScanBuffers buffers,
      SharedDeletions deletions,
      long scanId) {
    this(store, disks, replicas, cache, buffers, deletions, scanId, null);
  }

  /** Returns the resources of one scan or compaction, which reuses only its own deletion reads. */
  public ScanResources withNewDeletions() {
    return new ScanResources(
        store, disks, replicas, cache, buffers, deletions, LAST_SCAN_ID.incrementAndGet(), indexes);
  }

  public ScanResources withReader(SectionReader reader) {
    return new ScanResources(store, disks, reader, cache, buffers, deletions, scanId, indexes);
  }

  public ScanResources withIndexes(@Nullable ParsedIndexes newIndexes) {
    return new ScanResources(store, disks, replicas, cache, buffers, deletions, scanId, newIndexes);
  }
}
