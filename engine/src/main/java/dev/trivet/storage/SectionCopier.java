package dev.trivet.storage;

import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.storage.ReplicaReader.RemoteSection;
import dev.trivet.storage.StorageMessages.CopySections;
import dev.trivet.storage.StorageMessages.SealedSections;
import dev.trivet.storage.StorageMessages.SectionSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Copies sections byte for byte from other workers, for substitution, catch-up and repair. */
final class SectionCopier {
  private static final int TRANSFER_BYTES = 512 << 10;

  /** Bounds the memory and the disk share of repair. */
  private static final int MAX_TRANSFER_COUNT = 2;

  private static final int MAX_FETCH_COUNT = 32;

  /** A section's index and slices, and its bytes if it is one small slice. */
  private record FetchedSection(RemoteSection remote, List<Slice> slices, byte @Nullable [] data) {}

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
      writeFile(loadId, missing);
    }
    IntStream buckets = request.sections().stream().mapToInt(SectionSource::bucket);
    return new SealedSections(store.summarizeSections(loadId, buckets), List.of());
  }

  /** Copies sections into a new file, in place of any that this worker has. */
  void writeFile(long loadId, List<SectionSource> sources) {
    store.writeFile(loadId, account, file -> writeSections(loadId, sources, file));
  }

  /** Fetches ahead, because each read of a small section mostly waits behind queries. */
  private void writeSections(long loadId, List<SectionSource> sources, SectionFile file) {
    Deque<CompletableFuture<FetchedSection>> pending = new ArrayDeque<>();
    Iterator<SectionSource> unfetched = sources.iterator();
    for (SectionSource source : sources) {
      while (unfetched.hasNext() && pending.size() < MAX_FETCH_COUNT) {
        SectionSource next = unfetched.next();
        pending.add(Futures.supplyAsync(() -> fetchSection(loadId, next)));
      }
      FetchedSection section = Futures.await(pending.remove());
      for (Slice slice : section.slices) {
        if (section.data == null) {
          copySlice(section.remote.location(), slice, file);
        } else {
          file.appendData(section.data, slice.getLength());
        }
      }
      file.endSection(source.bucket(), section.remote.index());
    }
  }

  private FetchedSection fetchSection(long loadId, SectionSource source) {
    RemoteSection remote =
        replicas.readIndex(
            new SectionLocation("the data", loadId, source.bucket(), source.nodeIds()), account);
    List<Slice> slices = planSlices(remote.index());
    boolean isSmall =
        slices.size() == 1 && slices.getFirst().getLength() <= TRANSFER_BYTES / MAX_FETCH_COUNT;
    return new FetchedSection(
        remote,
        slices,
        isSmall ? replicas.readSlice(remote.location(), slices.getFirst(), account) : null);
  }

  private static List<Slice> planSlices(SectionIndex index) {
    List<Slice> slices = new ArrayList<>();
    for (RowGroupIndex rowGroup : index.readRowGroups()) {
      int[] blocks = IntStream.rangeClosed(0, rowGroup.getPageCount()).toArray();
      int first = 0;
      for (int next = 1; next <= rowGroup.getColumnCount(); next++) {
        long length = rowGroup.getChunkOffset(next) - rowGroup.getChunkOffset(first);
        if (length >= TRANSFER_BYTES || next == rowGroup.getColumnCount()) {
          slices.add(new Slice(rowGroup, IntStream.range(first, next).toArray(), blocks));
          first = next;
        }
      }
    }
    return slices;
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
