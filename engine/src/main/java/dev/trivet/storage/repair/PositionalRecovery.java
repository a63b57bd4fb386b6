package dev.trivet.storage.repair;

import dev.trivet.io.IoAccount;
import dev.trivet.storage.file.DiskSet;
import dev.trivet.storage.file.Section;
import dev.trivet.storage.file.SectionStore;
import dev.trivet.storage.file.StripedFile;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Proposes the section of a bucket in a file without a directory: the entry at the bucket's
 * position among those that the catalog assigns to this worker. Neither that choice nor the entry
 * has a checksum, so a proposal counts only if another replica makes one with an equal index.
 */
record PositionalRecovery(SectionStore store) {
  Optional<Section> proposeSection(long loadId, int bucket, IoAccount account) {
    List<StripedFile> files = store.listRetainedFiles(loadId);
    if (files.size() != 1) {
      return Optional.empty();
    }
    return DiskSet.tryRead(() -> EntrySequence.readEntries(files.getFirst(), account))
        .filter(entries -> !entries.indexes().isEmpty())
        .flatMap(entries -> selectEntry(entries, bucket));
  }

  private Optional<Section> selectEntry(EntrySequence entries, int bucket) {
    long loadId = entries.file().loadId();
    int[] buckets = store.fetchAssignedBuckets(loadId).stream().toArray();
    int position = Arrays.binarySearch(buckets, bucket);
    if (position < 0 || buckets.length != entries.indexes().size()) {
      return Optional.empty();
    }
    // After a move the counts can be equal, but the section that has arrived is in another file.
    for (int index = 0; index < buckets.length; index++) {
      Section listed = store.findSection(loadId, buckets[index]);
      if (listed != null
          && !Arrays.equals(listed.index().bytes(), entries.indexes().get(index).bytes())) {
        return Optional.empty();
      }
    }
    return Optional.of(entries.createSection(position, bucket));
  }
}
