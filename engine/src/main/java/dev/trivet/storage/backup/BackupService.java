package dev.trivet.storage.backup;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.IoAccount;
import dev.trivet.io.PlatformThreads;
import dev.trivet.io.Sizing;
import dev.trivet.io.external.ObjectStore;
import dev.trivet.io.network.Transport;
import dev.trivet.storage.backup.BackupMessages.CopyCounts;
import dev.trivet.storage.backup.BackupMessages.RestoreRows;
import dev.trivet.storage.backup.BackupMessages.WriteSections;
import dev.trivet.storage.file.BackgroundAccounts;
import dev.trivet.storage.file.WriteMemory;
import dev.trivet.storage.repair.ReplicaReader;
import dev.trivet.storage.repair.ReplicaReader.RemoteSection;
import dev.trivet.storage.repair.SectionLocation;
import dev.trivet.storage.scan.ScanRequest;
import dev.trivet.storage.scan.ScanResources;
import dev.trivet.storage.scan.TableScan;
import dev.trivet.storage.write.AbandonWorker;
import dev.trivet.storage.write.LoadWriter;
import dev.trivet.storage.write.WriteSummary;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;

/** Serves the requests of {@link BackupMessages}. */
public final class BackupService {
  /** Hides the latency of an object store. */
  private static final int TRANSFERS_PER_LANE = 4;

  private final Transport transport;
  private final ScanResources resources;
  private final ReplicaReader replicas;
  private final WriteMemory writeMemory;
  private final Sizing sizing;

  private final RunningTransfers transfers;

  public BackupService(
      Transport transport,
      ScanResources resources,
      ReplicaReader replicas,
      WriteMemory writeMemory,
      Sizing sizing) {
    this.transport = transport;
    this.resources = resources;
    this.replicas = replicas;
    this.writeMemory = writeMemory;
    this.sizing = sizing;
    transfers = new RunningTransfers(transport);
  }

  public CopyCounts writeSections(WriteSections request) {
    ObjectStore store = request.archive().location().openStore();
    ExecutorService storeThreads = createStoreThreads();
    try {
      return transfers
          .runTasks(
              request.transferId(),
              request.sections(),
              section -> writeSection(request, store, section),
              storeThreads)
          .stream()
          .reduce(CopyCounts.NONE, CopyCounts::addCounts);
    } finally {
      PlatformThreads.cancelTasks(storeThreads);
    }
  }

  public WriteSummary restoreRows(RestoreRows request) {
    Queue<Integer> buckets = new ConcurrentLinkedQueue<>(request.buckets());
    ExecutorService storeThreads = createStoreThreads();
    ExecutorService lanes = Executors.newVirtualThreadPerTaskExecutor();
    try {
      return WriteSummary.mergeAll(
          request.target(),
          transfers.runTasks(
              request.transferId(),
              IntStream.range(0, Math.min(sizing.laneCount(), buckets.size())).boxed().toList(),
              _ -> restoreBuckets(request, buckets, storeThreads),
              lanes));
    } finally {
      buckets.clear();
      PlatformThreads.cancelTasks(lanes);
      PlatformThreads.cancelTasks(storeThreads);
    }
  }

  /** A stalled store occupies neither a carrier thread nor the threads of another request. */
  private ExecutorService createStoreThreads() {
    return PlatformThreads.createExecutor("backup", TRANSFERS_PER_LANE * sizing.laneCount());
  }

  /** The second check detects a directory that was replaced during the copy. */
  private CopyCounts writeSection(
      WriteSections request, ObjectStore store, SectionLocation location) {
    checkMarker(request, store);
    CopyCounts counts = reuseOrCopySection(request, store, location);
    checkMarker(request, store);
    return counts;
  }

  private void checkMarker(WriteSections request, ObjectStore store) {
    if (store.findSize(request.markerName()).isEmpty()) {
      throw new TrivetException(
          SqlState.UNDEFINED_FILE,
          "%s does not see %s/%s, which the coordinator has written; all nodes must share the directory"
              .formatted(
                  transport.getNodeId(), request.archive().location(), request.markerName()));
    }
  }

  private CopyCounts reuseOrCopySection(
      WriteSections request, ObjectStore store, SectionLocation location) {
    IoAccount account = BackgroundAccounts.createForMaintenance();
    RemoteSection section = replicas.readIndex(location, account);
    SectionObject object = new SectionObject(location, section.index());
    String name = request.archive().getObjectName(location);
    long length = object.getLength();
    int runBytes = resources.store().getRequestBytes();
    AtomicBoolean isReused = new AtomicBoolean();
    // A store's client copies what it reads.
    writeMemory.runWithMemory(
        2L * Math.min(runBytes, length),
        () -> isReused.set(object.isStoredIntact(store, name, runBytes)));
    if (isReused.get()) {
      store.syncObject(name);
      return new CopyCounts(0, 0, length);
    }
    writeMemory.runWithMemory(
        runBytes + store.getWriteBufferBytes(length),
        () ->
            store.writeObject(
                name,
                length,
                object.openContent(
                    runBytes, run -> replicas.readChunks(section.location(), run, account))));
    return new CopyCounts(1, length, 0);
  }

  private WriteSummary restoreBuckets(
      RestoreRows request, Queue<Integer> buckets, ExecutorService storeThreads) {
    LoadWriter writer =
        LoadWriter.createForStoredRows(transport, request.target(), sizing.getLoadBufferBytes());
    writer.setRemoteFailureCheck(
        nodeId ->
            new AbandonWorker(request.target().loadId(), nodeId)
                .askCoordinator(transport, request.transferId().coordinatorId()));
    writeMemory.runWithMemory(
        writer.getRetainedBytes(),
        () -> {
          for (Integer bucket; (bucket = buckets.poll()) != null; ) {
            try (TableScan scan = openScan(request, bucket, storeThreads)) {
              for (Batch batch; (batch = scan.read()) != null; ) {
                writer.accept(batch);
              }
            }
          }
          writer.finish();
        });
    return writer.getSummary();
  }

  private TableScan openScan(RestoreRows request, int bucket, ExecutorService storeThreads) {
    int[] columns = IntStream.range(0, request.target().layout().columns().size()).toArray();
    return TableScan.open(
        new ScanRequest(
            request.source(),
            new int[] {bucket},
            columns,
            List.of(),
            columns,
            Batch.DEFAULT_ROW_COUNT,
            false,
            BackgroundAccounts.createForLoads()),
        resources
            .withReader(new ArchiveReader(request.archive(), storeThreads))
            .withNewDeletions());
  }
}
