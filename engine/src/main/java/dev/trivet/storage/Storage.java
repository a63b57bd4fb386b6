package dev.trivet.storage;

import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Sizing;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.rpc.Call;
import dev.trivet.io.rpc.Reply;
import dev.trivet.io.rpc.Transport;
import dev.trivet.io.scheduling.CpuScheduler;
import dev.trivet.io.scheduling.IoAccount;
import dev.trivet.storage.file.DiskSet;
import dev.trivet.storage.file.HistoryFile;
import dev.trivet.storage.load.LoadWriter;
import dev.trivet.storage.replica.FileRewriter;
import dev.trivet.storage.replica.ReplicaReader;
import dev.trivet.storage.replica.RowsetCopier;
import dev.trivet.storage.replica.RowsetStore;
import dev.trivet.storage.replica.Scrubber;
import dev.trivet.storage.resource.BackgroundAccounts;
import dev.trivet.storage.resource.StorageMemory;
import dev.trivet.storage.resource.WriteMemory;
import dev.trivet.storage.scan.BufferCache;
import dev.trivet.storage.scan.MorselQueue;
import dev.trivet.storage.scan.ScanBuffers;
import dev.trivet.storage.scan.ScanCounters;
import dev.trivet.storage.scan.ScanFilter;
import dev.trivet.storage.scan.ScanRequest;
import dev.trivet.storage.scan.ScanResources;
import dev.trivet.storage.scan.SharedDeletions;
import dev.trivet.storage.scan.TableScan;
import dev.trivet.storage.seal.EncoderSlots;
import dev.trivet.storage.seal.LoadCompactor;
import dev.trivet.storage.seal.LoadSealer;
import dev.trivet.storage.staging.AppendRows;
import dev.trivet.storage.staging.StagingArea;
import dev.trivet.storage.table.StorageMessages.CompactLoads;
import dev.trivet.storage.table.StorageMessages.CopyRowsets;
import dev.trivet.storage.table.StorageMessages.DeleteLoads;
import dev.trivet.storage.table.StorageMessages.DeleteRowsets;
import dev.trivet.storage.table.StorageMessages.DiscardStagedRows;
import dev.trivet.storage.table.StorageMessages.Inventory;
import dev.trivet.storage.table.StorageMessages.ListInventory;
import dev.trivet.storage.table.StorageMessages.RecordHistory;
import dev.trivet.storage.table.StorageMessages.ReleaseForeignFiles;
import dev.trivet.storage.table.StorageMessages.SealLoad;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A worker's table data: it serves scans and the requests of {@code StorageMessages}. */
public final class Storage implements AutoCloseable {
  private final HistoryFile historyFile;
  private final RowsetStore store;
  private final StagingArea staging;
  private final ScanResources scanResources;
  private final List<Thread> backgroundThreads;

  /**
   * Recovers the rowsets on {@code disks}, then registers the handlers.
   *
   * @param resizeReservation sets storage's share of the pool, or returns false if it has no room
   * @param awaitMemory waits until it has reserved an encoder's bytes, and returns their release
   */
  public Storage(
      Transport transport,
      List<Disk> disks,
      Sizing sizing,
      LongPredicate resizeReservation,
      LongFunction<Runnable> awaitMemory,
      BufferCache cache,
      CpuScheduler cpu) {
    DiskSet diskSet = new DiskSet(disks, sizing);
    StorageMemory memory = new StorageMemory(sizing, resizeReservation);
    IoAccount loadAccount = BackgroundAccounts.createForLoads();
    IoAccount maintenanceAccount = BackgroundAccounts.createForMaintenance();
    historyFile = new HistoryFile(disks);
    store = new RowsetStore(diskSet, memory);
    staging = new StagingArea(diskSet, memory, loadAccount);
    ReplicaReader replicas = new ReplicaReader(transport, store, historyFile, sizing);
    scanResources =
        new ScanResources(
            store, disks, replicas, cache, new ScanBuffers(sizing), new SharedDeletions());
    WriteMemory writeMemory = new WriteMemory(sizing, awaitMemory);
    LoadSealer sealer =
        new LoadSealer(
            staging, store, new EncoderSlots(sizing, awaitMemory), writeMemory, sizing, cpu);
    transport.registerForTokens(AppendRows.class, this::appendRows);
    transport.register(SealLoad.class, sealer::seal);
    transport.register(
        CompactLoads.class,
        new LoadCompactor(scanResources, staging, sealer, sizing, maintenanceAccount)::compact);
    RowsetCopier copier =
        new RowsetCopier(store, replicas, writeMemory, sizing, maintenanceAccount);
    FileRewriter rewriter = new FileRewriter(store, copier, transport.getNodeId());
    transport.register(CopyRowsets.class, copier::copyRowsets);
    transport.registerAction(
        DeleteLoads.class, request -> request.loadIds().forEach(this::deleteLoad));
    transport.registerAction(
        DiscardStagedRows.class, request -> request.loadIds().forEach(staging::closeLoad));
    transport.registerAction(
        DeleteRowsets.class,
        request -> rewriter.deleteRowsets(request.loadId(), request.buckets()));
    transport.register(
        ListInventory.class,
        _ ->
            new Inventory(
                store.listLoads(),
                staging.listLoadIds(),
                historyFile.getHistory(),
                diskSet.getFreeBytes()));
    transport.registerAction(
        RecordHistory.class, request -> historyFile.addEntries(request.history()));
    transport.registerAction(ReleaseForeignFiles.class, this::releaseForeignFiles);
    Scrubber scrubber = new Scrubber(store, disks, transport.getClock());
    backgroundThreads =
        List.of(
            Thread.startVirtualThread(scrubber::runUntilInterrupted),
            Thread.startVirtualThread(rewriter::runUntilInterrupted));
  }

  /** Like the other {@code openScan}, for one lane. It emits each rowset in stored order. */
  public BatchReader openScan(ScanRequest request) {
    return TableScan.open(request, scanResources.withNewDeletions());
  }

  /**
   * Starts reading at once, without blocking, and returns a reader for each lane. Together they
   * emit each row once. A rowset that this worker lacks or finds corrupt is read from another
   * replica; if none has it, a reader throws. The caller closes every reader, while no thread reads
   * it.
   *
   * @param laneFilters returns a new list that equals {@code request.filters()}, for one reader
   * @param counters receives the scan's progress
   * @param diskLag once it is complete, the scan reads from other replicas
   */
  public List<BatchReader> openScan(
      ScanRequest request,
      int laneCount,
      Supplier<List<ScanFilter>> laneFilters,
      ScanCounters counters,
      CompletableFuture<Void> diskLag) {
    List<List<ScanFilter>> filterLists =
        Stream.generate(laneCount == 1 ? request::filters : laneFilters).limit(laneCount).toList();
    MorselQueue morsels =
        new MorselQueue(request, laneCount, scanResources.withNewDeletions(), counters, diskLag);
    return filterLists.stream()
        .<BatchReader>map(filters -> new TableScan(request, filters, morsels, counters))
        .toList();
  }

  public long getIndexBytes() {
    return store.getIndexBytes();
  }

  public HistoryFile getHistoryFile() {
    return historyFile;
  }

  /** Stops the background work and discards all staged rows. */
  @Override
  public void close() {
    backgroundThreads.forEach(Thread::interrupt);
    staging.listLoadIds().forEach(staging::closeLoad);
  }

  private Reply<Void> appendRows(Call<AppendRows> call) {
    long loadId = call.request().loadId();
    if (call.tokenScope() != null && !call.tokenScope().equals(LoadWriter.getTokenScope(loadId))) {
      throw new TrivetException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "the token for " + call.tokenScope() + " does not permit rows of load " + loadId);
    }
    staging.appendRows(call.request(), call.payload());
    return Reply.ofPayload(Reply.NO_PAYLOAD);
  }

  private void releaseForeignFiles(ReleaseForeignFiles request) {
    request.loadIds().forEach(this::deleteLoad);
    historyFile.replaceHistory(request.history());
  }

  private void deleteLoad(long loadId) {
    staging.closeLoad(loadId);
    store.deleteRowsets(loadId, _ -> true);
    scanResources.cache().removeLoad(loadId);
  }
}
