package dev.trivet.storage.replica;

import dev.trivet.io.Futures;
import dev.trivet.io.Sizing;
import dev.trivet.io.scheduling.IoAccount;
import dev.trivet.storage.format.ChunkRun;
import dev.trivet.storage.format.Groups;
import dev.trivet.storage.format.RowsetFileWriter;
import dev.trivet.storage.replica.ReplicaReader.RemoteRowset;
import dev.trivet.storage.resource.WriteMemory;
import dev.trivet.storage.table.StorageMessages.CopyRowsets;
import dev.trivet.storage.table.StorageMessages.RowsetSource;
import dev.trivet.storage.table.StorageMessages.SealedRowsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Copies rowsets chunk for chunk from other workers, for substitution, catch-up and repair. */
public final class RowsetCopier {
  /** Each read of a small rowset mostly waits behind queries, so many are in flight. */
  private static final int MAX_FETCH_COUNT = 32;

  /** One request is transferred while the source's disk serves the next. */
  private static final int FETCHED_REQUEST_COUNT = 4;

  private record CopiedRowset(RemoteRowset remote, long bytes) {}

  private record Transfer(RemoteRowset rowset, ChunkRun run, boolean endsRowset) {}

  private record Fetch(Transfer transfer, CompletableFuture<byte[]> data) {}

  private final RowsetStore store;
  private final ReplicaReader replicas;
  private final WriteMemory writeMemory;
  private final Sizing sizing;
  private final IoAccount account;

  public RowsetCopier(
      RowsetStore store,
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

  public SealedRowsets copyRowsets(CopyRowsets request) {
    long loadId = request.loadId();
    writeFiles(
        loadId,
        request.rowsets().stream()
            .filter(source -> !store.isIntact(loadId, source.bucket()))
            .toList());
    IntStream buckets = request.rowsets().stream().mapToInt(RowsetSource::bucket);
    return new SealedRowsets(store.summarizeRowsets(loadId, buckets), List.of());
  }

  /** Copies rowsets into new files, in place of any that this worker has. */
  void writeFiles(long loadId, List<RowsetSource> sources) {
    for (List<CopiedRowset> rowsets :
        Groups.cutByWeight(
            readIndexes(loadId, sources), CopiedRowset::bytes, sizing.getDataFileBytes())) {
      long bytes = rowsets.stream().mapToLong(CopiedRowset::bytes).sum();
      long fetchedBytes = (long) FETCHED_REQUEST_COUNT * store.getRequestBytes();
      writeMemory.runWithMemory(
          Math.min(bytes, sizing.getColumnBufferBytes() + fetchedBytes),
          () ->
              store.writeFile(loadId, account, file -> writeRowsets(rowsets, fetchedBytes, file)));
    }
  }

  private List<CopiedRowset> readIndexes(long loadId, List<RowsetSource> sources) {
    List<CopiedRowset> rowsets = new ArrayList<>();
    for (List<RowsetSource> group : Groups.cutByWeight(sources, _ -> 1, MAX_FETCH_COUNT)) {
      rowsets.addAll(
          Futures.awaitAll(
              group.stream()
                  .map(source -> Futures.supplyAsync(() -> readIndex(loadId, source)))
                  .toList()));
    }
    return rowsets;
  }

  private CopiedRowset readIndex(long loadId, RowsetSource source) {
    RemoteRowset remote =
        replicas.readIndex(
            new RowsetLocation("the data", loadId, source.bucket(), source.nodeIds()), account);
    return new CopiedRowset(remote, remote.index().getFileBytes());
  }

  private void writeRowsets(
      List<CopiedRowset> rowsets, long maxFetchedBytes, RowsetFileWriter file) {
    Deque<Transfer> unfetched = planTransfers(rowsets);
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
      if (transfer.endsRowset) {
        file.endRowset(transfer.rowset.location().bucket(), transfer.rowset.index());
      }
    }
  }

  private Deque<Transfer> planTransfers(List<CopiedRowset> rowsets) {
    Deque<Transfer> transfers = new ArrayDeque<>();
    for (CopiedRowset rowset : rowsets) {
      List<ChunkRun> runs = ChunkRun.cutRowset(rowset.remote.index(), store.getRequestBytes());
      for (int i = 0; i < runs.size(); i++) {
        transfers.add(new Transfer(rowset.remote, runs.get(i), i == runs.size() - 1));
      }
    }
    return transfers;
  }

  private Fetch startFetch(Transfer transfer) {
    return new Fetch(
        transfer,
        Futures.supplyAsync(
            () -> replicas.readChunks(transfer.rowset.location(), transfer.run, account)));
  }
}
