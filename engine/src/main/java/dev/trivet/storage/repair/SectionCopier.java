package dev.trivet.storage.repair;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.encoding.ByteOutput;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.Sizing;
import dev.trivet.storage.file.ChunkRun;
import dev.trivet.storage.file.DiskSet;
import dev.trivet.storage.file.SectionFileWriter;
import dev.trivet.storage.file.SectionStore;
import dev.trivet.storage.file.Slice;
import dev.trivet.storage.file.WriteMemory;
import dev.trivet.storage.repair.ReplicaReader.RemoteSection;
import dev.trivet.storage.table.BucketSet;
import dev.trivet.storage.table.Groups;
import dev.trivet.storage.table.StorageMessages.CopySections;
import dev.trivet.storage.table.StorageMessages.SealedSections;
import dev.trivet.storage.table.StorageMessages.SectionSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/** Copies sections chunk for chunk from other workers, for substitution, catch-up and repair. */
public final class SectionCopier {
  /** Each read of a small section mostly waits behind queries, so many are in flight. */
  private static final int MAX_FETCH_COUNT = 32;

  /** One request is transferred while the source's disk serves the next. */
  private static final int FETCHED_REQUEST_COUNT = 4;

  /** The leader runs several smaller copies at once. */
  private static final long MIN_SPLIT_BYTES = 1 << 20;

  private record CopiedSection(RemoteSection remote, long bytes) {}

  private record Transfer(RemoteSection section, ChunkRun run, boolean endsSection) {}

  private record Fetch(Transfer transfer, CompletableFuture<byte[]> data) {}

  private final SectionStore store;
  private final ReplicaReader replicas;
  private final WriteMemory writeMemory;
  private final Sizing sizing;
  private final IoAccount account;

  public SectionCopier(
      SectionStore store,
      ReplicaReader replicas,
      WriteMemory writeMemory,
      Sizing sizing,
      IoAccount account) {
    this.store = store;
    this.replicas = replicas;
    this.writeMemory = writeMemory;
    this.sizing = sizing;
    this.account = account;
  }

  public SealedSections copySections(CopySections request) {
    long loadId = request.loadId();
    BucketSet buckets = BucketSet.of(request.sections().stream().mapToInt(SectionSource::bucket));
    writeFiles(
        loadId,
        request.sections().stream()
            .filter(source -> !store.isIntact(loadId, source.bucket()))
            .toList(),
        /* isRewrite= */ false);
    return new SealedSections(store.summarizeSections(loadId, buckets.stream()), List.of());
  }

  /** Copies this worker's sections of {@code buckets} into new files. */
  void rewriteSections(long loadId, List<Integer> buckets) {
    List<String> nodeIds = List.of(replicas.getNodeId());
    writeFiles(
        loadId,
        buckets.stream().map(bucket -> new SectionSource(bucket, nodeIds)).toList(),
        /* isRewrite= */ true);
  }

  private void writeFiles(long loadId, List<SectionSource> sources, boolean isRewrite) {
    List<CopiedSection> sections = readIndexes(loadId, sources);
    long bytes = sections.stream().mapToLong(CopiedSection::bytes).sum();
    // A scan seeks once for each column buffer, so files of at least that size cost it nothing.
    if (isRewrite
        || sections.size() < 2
        || bytes < Math.max(MIN_SPLIT_BYTES, 2 * sizing.getColumnBufferBytes())) {
      writeFilesInTurn(loadId, sections, isRewrite);
    } else {
      writeHalvesConcurrently(loadId, sections);
    }
  }

  /**
   * A file is read from one source at a time, and not while its buffer is written. A third file
   * would take the write memory that a load's seal needs.
   */
  private void writeHalvesConcurrently(long loadId, List<CopiedSection> sections) {
    int middle = sections.size() / 2;
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        Futures.awaitAll(
            Stream.of(sections.subList(0, middle), sections.subList(middle, sections.size()))
                .map(
                    half ->
                        CompletableFuture.runAsync(
                            () -> writeFilesInTurn(loadId, half, /* isRewrite= */ false), threads))
                .toList());
      } finally {
        threads.shutdownNow();
      }
    }
  }

  private void writeFilesInTurn(long loadId, List<CopiedSection> allSections, boolean isRewrite) {
    for (List<CopiedSection> sections :
        Groups.cutByWeight(
            allSections, CopiedSection::bytes, sizing.getDataFileBytes(store.getFreeBytes()))) {
      long bytes = sections.stream().mapToLong(CopiedSection::bytes).sum();
      long fetchedBytes = (long) FETCHED_REQUEST_COUNT * store.getRequestBytes();
      writeMemory.runWithMemory(
          Math.min(bytes, sizing.getColumnBufferBytes() + fetchedBytes),
          () ->
              store.writeFile(
                  loadId, isRewrite, account, file -> writeSections(sections, fetchedBytes, file)));
    }
  }

  private List<CopiedSection> readIndexes(long loadId, List<SectionSource> sources) {
    List<CopiedSection> sections = new ArrayList<>();
    for (List<SectionSource> group : Groups.cutByWeight(sources, _ -> 1, MAX_FETCH_COUNT)) {
      sections.addAll(
          Futures.awaitAll(
              group.stream()
                  .map(source -> Futures.supplyAsync(() -> readIndex(loadId, source)))
                  .toList()));
    }
    return sections;
  }

  private CopiedSection readIndex(long loadId, SectionSource source) {
    SectionLocation location =
        new SectionLocation("the data", loadId, source.bucket(), source.nodeIds());
    RemoteSection remote;
    try {
      remote = replicas.readIndex(location, account);
    } catch (TrivetException e) {
      if (!isDamagedOrAbsent(e)) {
        throw e;
      }
      replicas.requestRecovery(location, account);
      remote = replicas.readIndex(location, account);
    }
    return new CopiedSection(remote, remote.index().getFileBytes());
  }

  private void writeSections(
      List<CopiedSection> sections, long maxFetchedBytes, SectionFileWriter file) {
    Deque<Transfer> unfetched = planTransfers(sections);
    Deque<Fetch> fetches = new ArrayDeque<>();
    long fetchedBytes = 0;
    while (!unfetched.isEmpty() || !fetches.isEmpty()) {
      while (!unfetched.isEmpty()
          && fetches.size() < MAX_FETCH_COUNT
          && fetchedBytes < maxFetchedBytes) {
        fetchedBytes += unfetched.element().run.getLength();
        fetches.add(startFetch(unfetched.remove()));
      }
      Transfer transfer = fetches.element().transfer;
      transfer.run.writeChunks(Futures.await(fetches.remove().data), file);
      fetchedBytes -= transfer.run.getLength();
      if (transfer.endsSection) {
        file.endSection(transfer.section.location().bucket(), transfer.section.index());
      }
    }
  }

  private Deque<Transfer> planTransfers(List<CopiedSection> sections) {
    Deque<Transfer> transfers = new ArrayDeque<>();
    for (CopiedSection section : sections) {
      List<ChunkRun> runs = ChunkRun.cutSection(section.remote.index(), store.getRequestBytes());
      for (int i = 0; i < runs.size(); i++) {
        transfers.add(new Transfer(section.remote, runs.get(i), i == runs.size() - 1));
      }
    }
    return transfers;
  }

  private Fetch startFetch(Transfer transfer) {
    return new Fetch(
        transfer, Futures.supplyAsync(() -> readChunks(transfer.section.location(), transfer.run)));
  }

  /**
   * If no replica has all of {@code run} intact, takes each chunk or block from one that has it.
   */
  private byte[] readChunks(SectionLocation location, ChunkRun run) {
    try {
      return replicas.readChunks(location, run, account);
    } catch (TrivetException e) {
      if (!isDamagedOrAbsent(e) || location.nodeIds().size() == 1) {
        throw e;
      }
    }
    ByteOutput data = new ByteOutput();
    if (run.endChunk() - run.startChunk() > 1) {
      for (ChunkRun chunk : run.splitChunks()) {
        data.writeBytes(readChunks(location, chunk), 0, chunk.getLength());
      }
    } else {
      for (Slice block : run.splitFirstChunk()) {
        data.writeBytes(readBlock(location, block), 0, block.getLength());
      }
    }
    return data.getData();
  }

  /** If no listed section has {@code block} intact, tries the retained files too. */
  private byte[] readBlock(SectionLocation location, Slice block) {
    try {
      return replicas.readSlices(location, List.of(block), account, () -> false);
    } catch (TrivetException e) {
      if (!isDamagedOrAbsent(e)) {
        throw e;
      }
    }
    replicas.requestRecovery(location, account);
    try {
      return replicas.readSlices(location, List.of(block), account, () -> false);
    } catch (TrivetException e) {
      if (!isDamagedOrAbsent(e)) {
        throw e;
      }
      // The first error names the damage on each replica.
      return DiskSet.tryRead(() -> replicas.readRetainedBlock(location, block, account))
          .orElseThrow(() -> e);
    }
  }

  /** A source with a retained file reports SNAPSHOT_TOO_OLD for a section that it has deleted. */
  private static boolean isDamagedOrAbsent(TrivetException error) {
    return error.getSqlState() == SqlState.DATA_CORRUPTED
        || error.getSqlState() == SqlState.SNAPSHOT_TOO_OLD;
  }
}
