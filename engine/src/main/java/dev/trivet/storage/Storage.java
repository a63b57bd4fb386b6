package dev.trivet.storage;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Clock;
import dev.trivet.io.IoAccount;
import dev.trivet.io.Sizing;
import dev.trivet.io.cpu.CpuScheduler;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.message.Call;
import dev.trivet.io.message.Reply;
import dev.trivet.io.network.Transport;
import dev.trivet.plan.Split.TableSplit;
import dev.trivet.storage.backup.BackupMessages;
import dev.trivet.storage.backup.BackupService;
import dev.trivet.storage.file.BackgroundAccounts;
import dev.trivet.storage.file.DiskCheck;
import dev.trivet.storage.file.DiskSet;
import dev.trivet.storage.file.HistoryFile;
import dev.trivet.storage.file.RemovalVersionFile;
import dev.trivet.storage.file.SectionStore;
import dev.trivet.storage.file.StorageMemory;
import dev.trivet.storage.file.StripedFile;
import dev.trivet.storage.file.WriteMemory;
import dev.trivet.storage.file.WriteMemorySources;
import dev.trivet.storage.repair.FileRewriter;
import dev.trivet.storage.repair.LegacyLoads;
import dev.trivet.storage.repair.ReplicaReader;
import dev.trivet.storage.repair.RoundFence;
import dev.trivet.storage.repair.Scrubber;
import dev.trivet.storage.repair.SectionCopier;
import dev.trivet.storage.repair.SectionVerifier;
import dev.trivet.storage.scan.BufferCache;
import dev.trivet.storage.scan.ColumnClustering;
import dev.trivet.storage.scan.ParallelScan;
import dev.trivet.storage.scan.ReadAhead;
import dev.trivet.storage.scan.ScanBuffers;
import dev.trivet.storage.scan.ScanCounters;
import dev.trivet.storage.scan.ScanRequest;
import dev.trivet.storage.scan.ScanResources;
import dev.trivet.storage.scan.SharedDeletions;
import dev.trivet.storage.scan.SharedReads;
import dev.trivet.storage.scan.TableScan;
import dev.trivet.storage.scan.TableSplits;
import dev.trivet.storage.statistics.SketchComparison;
import dev.trivet.storage.statistics.SketchComparison.FindUnknownValue;
import dev.trivet.storage.table.StorageMessages.BeginRound;
import dev.trivet.storage.table.StorageMessages.CheckFiles;
import dev.trivet.storage.table.StorageMessages.CompactLoads;
import dev.trivet.storage.table.StorageMessages.ConfirmLoad;
import dev.trivet.storage.table.StorageMessages.CopySections;
import dev.trivet.storage.table.StorageMessages.DeleteLoads;
import dev.trivet.storage.table.StorageMessages.DeleteSections;
import dev.trivet.storage.table.StorageMessages.DiscardStagedRows;
import dev.trivet.storage.table.StorageMessages.GetHistory;
import dev.trivet.storage.table.StorageMessages.IntactSections;
import dev.trivet.storage.table.StorageMessages.Inventory;
import dev.trivet.storage.table.StorageMessages.ListIntactSections;
import dev.trivet.storage.table.StorageMessages.ListInventory;
import dev.trivet.storage.table.StorageMessages.ListLegacyLoads;
import dev.trivet.storage.table.StorageMessages.LoadInventory;
import dev.trivet.storage.table.StorageMessages.PreserveLegacyLoads;
import dev.trivet.storage.table.StorageMessages.RecordHistory;
import dev.trivet.storage.table.StorageMessages.RecordMissingLoads;
import dev.trivet.storage.table.StorageMessages.RecordRemoval;
import dev.trivet.storage.table.StorageMessages.ReleaseForeignFiles;
import dev.trivet.storage.table.StorageMessages.SealLoad;
import dev.trivet.storage.table.TableVersion;
import dev.trivet.storage.write.AppendPermits;
import dev.trivet.storage.write.AppendRows;
import dev.trivet.storage.write.EncoderSlots;
import dev.trivet.storage.write.LoadCompactor;
import dev.trivet.storage.write.LoadSealer;
import dev.trivet.storage.write.LoadWriter;
import dev.trivet.storage.write.SharedSeals;
import dev.trivet.storage.write.StagedRowMerger;
import dev.trivet.storage.write.StagedRowTransfer;
import dev.trivet.storage.write.StagedRowTransfer.FetchStagedRows;
import dev.trivet.storage.write.StagedRowTransfer.GetSubstitutes;
import dev.trivet.storage.write.StagedRowTransfer.ReadStagedRows;
import dev.trivet.storage.write.StagedRowTransfer.RedirectRows;
import dev.trivet.storage.write.StagedRowTransfer.Substitutes;
import dev.trivet.storage.write.StagingArea;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A worker's table data: it serves scans and the requests of {@code StorageMessages}. */
public final class Storage implements AutoCloseable {
  private final HistoryFile historyFile;
  private final RemovalVersionFile removalFile;
  private final RoundFence fence = new RoundFence();
  private final Semaphore confirmationPermits =
      new Semaphore(SectionVerifier.MAX_CONFIRMATION_BYTES, true);
  private final DiskSet diskSet;
  private final SectionStore store;
  private final LegacyLoads legacyLoads;
  private final FileRewriter rewriter;
  private final LoadCompactor compactor;
  private final StagingArea staging;
  private final LoadSealer sealer;
  private final AppendPermits appendPermits;
  private final ScanResources scanResources;
  private final List<Thread> backgroundThreads;

  /**
   * Recovers the sections on {@code disks}, then registers the handlers.
   *
   * @param resizeReservation sets storage's share of the pool, or returns false if it has no room
   * @param needsAdmission whether peers may read {@link LegacyLoads} only after a coordinator's
   *     check
   */
  public Storage(
      Transport transport,
      List<Disk> disks,
      Sizing sizing,
      LongPredicate resizeReservation,
      WriteMemorySources memorySources,
      BufferCache cache,
      CpuScheduler cpu,
      boolean needsAdmission) {
    diskSet = new DiskSet(disks, sizing);
    StorageMemory memory = new StorageMemory(sizing, resizeReservation);
    IoAccount loadAccount = BackgroundAccounts.createForLoads();
    IoAccount maintenanceAccount = BackgroundAccounts.createForMaintenance();
    historyFile = new HistoryFile(disks);
    historyFile.guardDisks();
    removalFile = new RemovalVersionFile(disks);
    store = new SectionStore(diskSet, memory);
    legacyLoads = new LegacyLoads(store, disks);
    if (needsAdmission && !legacyLoads.listLoadIds().isEmpty()) {
      historyFile.requireConfirmation();
    }
    staging = new StagingArea(diskSet, memory, loadAccount);
    ReplicaReader replicas =
        new ReplicaReader(transport, store, cache::peekBlocks, historyFile, sizing);
    scanResources =
        new ScanResources(
            store, disks, replicas, cache, new ScanBuffers(sizing), new SharedDeletions(sizing), 0);
    WriteMemory writeMemory = new WriteMemory(sizing, memorySources.files());
    sealer =
        new LoadSealer(
            staging,
            store,
            new SharedSeals(
                transport,
                store,
                new SectionCopier(store, replicas, writeMemory, sizing, loadAccount)),
            new EncoderSlots(sizing, memorySources.encoders()),
            writeMemory,
            sizing,
            cpu);
    appendPermits = new AppendPermits(staging, sizing);
    transport.registerForTokens(AppendPermits.AcquirePermit.class, this::acquirePermit);
    transport.registerForTokens(AppendRows.class, this::appendRows);
    transport.registerForTokens(GetSubstitutes.class, this::getSubstitutes);
    transport.registerAction(
        RedirectRows.class,
        request -> staging.openLoad(request.loadId()).redirectRows(request.substitutes()));
    StagedRowTransfer transfer = new StagedRowTransfer(transport, staging, diskSet, loadAccount);
    transport.register(FetchStagedRows.class, transfer::fetchRows);
    transport.registerWithPayload(ReadStagedRows.class, call -> transfer.readRows(call.request()));
    transport.register(SealLoad.class, sealer::sealClientLoad);
    new StagedRowMerger(transport, staging, sealer, diskSet, loadAccount).registerHandlers();
    compactor = new LoadCompactor(scanResources, staging, sealer, sizing, maintenanceAccount);
    transport.register(CompactLoads.class, compactor::compact);
    // With a limit of its own, a copy does not queue behind a compaction that waits for a query.
    SectionCopier copier =
        new SectionCopier(
            store,
            replicas,
            new WriteMemory(sizing, memorySources.copies()),
            sizing,
            maintenanceAccount);
    rewriter = new FileRewriter(store, copier, maintenanceAccount);
    transport.register(CopySections.class, copier::copySections);
    // With a limit of its own, a stalled object store cannot block the seal of a load.
    BackupService backups =
        new BackupService(
            transport,
            scanResources,
            replicas,
            new WriteMemory(sizing, memorySources.backups()),
            sizing);
    transport.register(BackupMessages.WriteSections.class, backups::writeSections);
    transport.register(BackupMessages.RestoreRows.class, backups::restoreRows);
    transport.registerAction(
        DeleteLoads.class,
        request ->
            fence.runInRound(request.roundId(), () -> request.loadIds().forEach(this::deleteLoad)));
    transport.registerAction(
        DiscardStagedRows.class, request -> request.loadIds().forEach(staging::closeLoad));
    transport.registerAction(
        DeleteSections.class,
        request -> {
          if (!legacyLoads.mustKeepFiles(request.loadId())) {
            fence.runInRound(
                request.roundId(),
                () ->
                    store.deleteSections(
                        request.loadId(),
                        request.buckets()::contains,
                        request.releasesRetainedFiles()));
            rewriter.scheduleCheck(request.loadId());
          }
        });
    transport.registerAction(
        CheckFiles.class,
        request -> {
          fence.checkRound(request.roundId());
          request.loadIds().stream()
              .filter(id -> !legacyLoads.mustKeepFiles(id))
              .forEach(rewriter::scheduleCheck);
        });
    transport.register(ListInventory.class, _ -> listInventory());
    transport.register(ListIntactSections.class, this::listIntactSections);
    transport.register(
        ListLegacyLoads.class,
        request ->
            legacyLoads.createPage(historyFile.getHistory().clusterId(), request.firstLoadId()));
    transport.register(FindUnknownValue.class, this::findUnknownValue);
    transport.registerAction(PreserveLegacyLoads.class, legacyLoads::preserveLoads);
    transport.register(BeginRound.class, this::beginRound);
    transport.register(ConfirmLoad.class, this::confirmLoad);
    transport.register(GetHistory.class, _ -> historyFile.getHistory());
    transport.registerAction(RecordHistory.class, this::recordHistory);
    transport.registerAction(RecordRemoval.class, removalFile::recordRemoval);
    transport.registerAction(RecordMissingLoads.class, removalFile::recordMissingLoads);
    transport.registerAction(ReleaseForeignFiles.class, this::releaseForeignFiles);
    Scrubber scrubber = new Scrubber(store, disks, cache::getLookupCount, Clock.getSystemClock());
    backgroundThreads =
        List.of(
            Thread.startVirtualThread(scrubber::runUntilInterrupted),
            Thread.startVirtualThread(rewriter::runUntilInterrupted));
  }

  /** Returns for how long the oldest running seal of a client's load has run, or 0 without one. */
  public long getLongestClientSealNanos() {
    return sealer.getLongestClientSealNanos();
  }

  /** Like {@link #startScan}, for one lane. It emits each section in stored order. */
  public BatchReader openScan(ScanRequest request) {
    return TableScan.open(request, scanResources.withNewDeletions());
  }

  /**
   * Starts reading at once, without blocking. A section that this worker lacks or finds corrupt is
   * read from another replica; if none has it, a reader throws.
   *
   * @param counters receives the scan's progress
   * @param diskLag once it is complete, the scan reads from other replicas
   */
  public ParallelScan startScan(
      ScanRequest request, int laneCount, ScanCounters counters, CompletableFuture<Void> diskLag) {
    ParallelScan scan =
        planScan(request, laneCount, createReadAhead(request.account(), null), counters, diskLag);
    scan.startReads();
    return scan;
  }

  /** Like {@link #startScan}, but starts no read. Runs of {@code readAhead} may extend into it. */
  public ParallelScan planScan(
      ScanRequest request,
      int laneCount,
      ReadAhead readAhead,
      ScanCounters counters,
      CompletableFuture<Void> diskLag) {
    return new ParallelScan(
        request, laneCount, scanResources.withNewDeletions(), readAhead, counters, diskLag);
  }

  public ReadAhead createReadAhead(IoAccount account, @Nullable SharedReads sharedReads) {
    return new ReadAhead(scanResources, account, sharedReads);
  }

  /** See {@link TableSplits#listSplits}. */
  public List<TableSplit> listSplits(TableVersion table, int[] buckets, long targetRowCount) {
    return TableSplits.listSplits(scanResources.store(), table, buckets, targetRowCount);
  }

  /** See {@link ColumnClustering#isClustered}. */
  public boolean isClustered(TableVersion table, int[] buckets, int column, Domain domain) {
    return ColumnClustering.isClustered(scanResources.store(), table, buckets, column, domain);
  }

  public boolean hasMostlyCacheHits() {
    return scanResources.cache().getRatios().hitRatio() > 0.5;
  }

  public boolean hasRecentCacheMisses() {
    return scanResources.cache().hasRecentMisses();
  }

  /** See {@link ScanBuffers#getPrefetchSignal}. */
  public CompletableFuture<Void> getPrefetchSignal() {
    return scanResources.buffers().getPrefetchSignal();
  }

  /** Keeps new data files and staged rows off the disks that {@code check} refuses. */
  public void setDiskCheck(DiskCheck check) {
    diskSet.setDiskCheck(check);
  }

  /** See {@link SectionStore#markMissingFiles}. */
  public boolean markMissingFiles() {
    return store.markMissingFiles();
  }

  public static boolean hasDataFiles(Disk disk) {
    return !disk.list(StripedFile.DIRECTORY).isEmpty();
  }

  public RoundFence getRoundFence() {
    return fence;
  }

  public HistoryFile getHistoryFile() {
    return historyFile;
  }

  /** See {@link StagingArea#saveLoads}. */
  public void saveStagedRows() {
    staging.saveLoads();
  }

  /** Stops the background work and discards all staged rows that are not saved. */
  @Override
  public void close() {
    backgroundThreads.forEach(Thread::interrupt);
    staging.listLoadIds().forEach(staging::closeLoad);
  }

  private static void checkTokenScope(Call<?> call, long loadId) {
    if (call.tokenScope() != null && !call.tokenScope().equals(LoadWriter.getTokenScope(loadId))) {
      throw new TrivetException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "the token for " + call.tokenScope() + " does not permit rows of load " + loadId);
    }
  }

  private Reply<AppendPermits.Grant> acquirePermit(Call<AppendPermits.AcquirePermit> call) {
    checkTokenScope(call, call.request().loadId());
    return new Reply<>(appendPermits.acquirePermit(call.request(), call.sourceNodeId()));
  }

  private Reply<Substitutes> getSubstitutes(Call<GetSubstitutes> call) {
    checkTokenScope(call, call.request().loadId());
    return new Reply<>(staging.getSubstitutes(call.request().loadId()));
  }

  private Reply<Void> appendRows(Call<AppendRows> call) {
    checkTokenScope(call, call.request().loadId());
    if (call.payload().length > 0) {
      appendPermits.usePermit(call.request().writerId());
      try {
        staging.appendRows(call.request(), call.payload());
      } finally {
        appendPermits.releasePermit(call.request().writerId());
      }
    } else {
      // Ends the wait of a writer whose rows are queued for a slow link or disk.
      staging.checkAcceptsRows(call.request().loadId());
    }
    return Reply.ofPayload(Reply.NO_PAYLOAD);
  }

  public boolean hasWritableDisk() {
    return diskSet.hasWritableDisk();
  }

  public long getFreeBytes() {
    return diskSet.getFreeBytes();
  }

  /** Returns the space that is free or holds table data. */
  public long measureCapacityBytes() {
    return store.measureSpace().capacityBytes();
  }

  /** Returns the size of the files and the staged rows of {@code loadIds}. */
  public long sumLoadBytes(List<Long> loadIds) {
    return loadIds.stream()
        .mapToLong(id -> store.describeLoad(id).storedBytes() + staging.sumStagedBytes(id))
        .sum();
  }

  public Inventory listInventory() {
    return new Inventory(
        legacyLoads.listVisibleLoads(),
        staging.listLoadIds(),
        historyFile.getHistory(),
        diskSet.getFreeBytes(),
        store.measureSpace(),
        removalFile.getVersion(),
        removalFile.getMissingLoadIds());
  }

  private IntactSections listIntactSections(ListIntactSections request) {
    return new IntactSections(
        request.loadIds().stream()
            .map(store::describeLoad)
            .collect(Collectors.toMap(LoadInventory::loadId, LoadInventory::buckets)));
  }

  private Inventory beginRound(BeginRound request) {
    fence.beginRound(request.roundId());
    return listInventory();
  }

  private LoadInventory confirmLoad(ConfirmLoad request) {
    LoadInventory inventory =
        new SectionVerifier(store, BackgroundAccounts.createForLoads())
            .confirmLoad(request.loadId(), confirmationPermits);
    if (request.roundId() != null) {
      fence.checkRound(request.roundId());
    }
    return inventory;
  }

  private boolean findUnknownValue(FindUnknownValue request) {
    int[] columns = IntStream.range(0, request.sketches().size()).toArray();
    ScanRequest scan =
        new ScanRequest(
            request.table(),
            IntStream.range(0, request.table().bucketCount()).toArray(),
            columns,
            List.of(),
            columns,
            Batch.DEFAULT_ROW_COUNT,
            /* usesCache= */ false,
            BackgroundAccounts.createForLoads());
    try (BatchReader reader = openScan(scan)) {
      return SketchComparison.hasUnknownValue(request.sketches(), reader);
    }
  }

  private void recordHistory(RecordHistory request) {
    legacyLoads.checkSaved();
    historyFile.addEntries(request.history());
  }

  private void releaseForeignFiles(ReleaseForeignFiles request) {
    request.loadIds().forEach(this::deleteLoad);
    historyFile.replaceHistory(request.history());
    removalFile.replaceVersion(request.history().findLastVersion());
  }

  private void deleteLoad(long loadId) {
    staging.closeLoad(loadId);
    legacyLoads.deleteLoad(loadId);
    scanResources.cache().removeLoad(loadId);
  }
}
