package dev.trivet.storage;

import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.storage.ReplicaReader.RemoteSection;
import dev.trivet.storage.StorageMessages.CopySections;
import dev.trivet.storage.StorageMessages.SealedSections;
import dev.trivet.storage.StorageMessages.SectionSource;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;

/** Copies sections byte for byte from other workers, for substitution, catch-up and repair. */
final class SectionCopier {
  private static final int TRANSFER_BYTES = 512 << 10;

  /** Bounds the memory and the disk share of repair. */
  private static final int MAX_TRANSFER_COUNT = 2;

  private final SectionStore store;
  private final ReplicaReader replicas;
  private final IoAccount account;
  private final Semaphore transfers = new Semaphore(MAX_TRANSFER_COUNT, true);

  SectionCopier(SectionStore store, ReplicaReader replicas, IoAccount account) {
    this.store = store;
    this.replicas = replicas;
    this.account = account;
  }

  SealedSections copySections(CopySections request) {
    long loadId = request.loadId();
    List<SectionSource> missing =
        request.sections().stream()
            .filter(source -> !store.isIntact(loadId, source.bucket()))
            .toList();
    if (!missing.isEmpty()) {
      store.writeFile(
          loadId, account, file -> missing.forEach(source -> copySection(loadId, source, file)));
    }
    return store.summarizeSections(
        loadId, request.sections().stream().mapToInt(SectionSource::bucket));
  }

  private void copySection(long loadId, SectionSource source, SectionFile file) {
    RemoteSection section =
        replicas.readIndex(
            new SectionLocation("the data", loadId, source.bucket(), source.nodeIds()), account);
    for (RowGroupIndex rowGroup : section.index().readRowGroups()) {
      int[] blocks = IntStream.rangeClosed(0, rowGroup.getPageCount()).toArray();
      int first = 0;
      for (int next = 1; next <= rowGroup.getColumnCount(); next++) {
        long length = rowGroup.getChunkOffset(next) - rowGroup.getChunkOffset(first);
        if (length >= TRANSFER_BYTES || next == rowGroup.getColumnCount()) {
          Slice slice = new Slice(rowGroup, IntStream.range(first, next).toArray(), blocks);
          copySlice(section.location(), slice, file);
          first = next;
        }
      }
    }
    file.endSection(source.bucket(), section.index());
  }

  private void copySlice(SectionLocation location, Slice slice, SectionFile file) {
    try {
      transfers.acquire();
    } catch (InterruptedException e) {
      throw Futures.restoreInterrupt(e);
    }
    try {
      file.appendData(replicas.readSlice(location, slice, account), slice.getLength());
    } finally {
      transfers.release();
    }
  }
}
