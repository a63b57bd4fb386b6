package dev.trivet.coordinator.backup;

import dev.trivet.catalog.BackupManifest;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.coordinator.membership.WorkerReplies;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.coordinator.transaction.LatestReplicas;
import dev.trivet.coordinator.transaction.Transactions;
import dev.trivet.io.Futures;
import dev.trivet.io.external.StoreLocation;
import dev.trivet.io.network.Transport;
import dev.trivet.storage.backup.BackupMessages.CopyCounts;
import dev.trivet.storage.backup.BackupMessages.SectionArchive;
import dev.trivet.storage.backup.BackupMessages.TransferId;
import dev.trivet.storage.backup.BackupMessages.WriteSections;
import dev.trivet.storage.repair.SectionLocation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;

/** Writes one backup. Each worker takes the next of its sections, so a slow one copies fewer. */
public final class BackupWriter {
  /** One request lasts about this long, if the disks limit it. */
  private static final double REQUEST_SECONDS = 5;

  private static final int MAX_SECTIONS_PER_LANE = 16;

  private record SectionId(long loadId, int bucket) {}

  private record PendingSection(SectionLocation location, long bytes, AtomicBoolean isTaken) {
    SectionId getId() {
      return new SectionId(location.loadId(), location.bucket());
    }
  }

  private final Transport transport;
  private final Membership membership;
  private final Transactions transactions;
  private final CatalogSnapshot snapshot;
  private final BackupManifest manifest;
  private final SectionArchive archive;
  private final Set<SectionId> storedIds = ConcurrentHashMap.newKeySet();
  private final AtomicReference<CopyCounts> counts = new AtomicReference<>(CopyCounts.NONE);

  /** {@code snapshot} has only committed changes, and stays open. */
  public BackupWriter(
      Transport transport,
      Membership membership,
      Transactions transactions,
      CatalogSnapshot snapshot,
      StoreLocation location) {
    this.transport = transport;
    this.membership = membership;
    this.transactions = transactions;
    this.snapshot = snapshot;
    manifest = BackupManifest.of(snapshot.getState());
    archive = new SectionArchive(location, manifest.clusterId());
  }

  /**
   * {@code sequence} is from {@link ManifestStore#findNextSequence}, before the snapshot. Runs
   * {@code onCommit} if the manifest may remain, even if this then throws.
   */
  public CopyCounts writeBackup(long sequence, Runnable onCommit) {
    snapshot.checkNotBehind();

    ManifestStore manifests = new ManifestStore(archive.location());
    String name = manifests.beginBackup(sequence, manifest.commitMicros());
    try {
      WorkerRetry.runWithRetries(
          transport, membership, id -> copySections(id, ManifestStore.getMarkerName(name)));
      Futures.checkInterrupted();
      try {
        manifests.writeManifest(name, manifest);
      } catch (TrivetException error) {
        // A cancellation does not wait for the write. Any other failure deletes the manifest.
        if (error.getSqlState() == SqlState.QUERY_CANCELED) {
          onCommit.run();
        }
        throw error;
      }
      onCommit.run();
    } finally {
      manifests.endBackup(name);
    }
    return Objects.requireNonNull(counts.get());
  }

  private static Stream<PendingSection> streamSections(Table table, CatalogState state) {
    String owner = "table \"" + table.name() + "\"";
    return table
        .streamStoredLoads()
        .flatMap(
            load ->
                load.buckets().stream()
                    .mapToObj(
                        bucket ->
                            new PendingSection(
                                new SectionLocation(
                                    owner,
                                    load.loadId(),
                                    bucket,
                                    state.getReplicaMap(load).getReplicas(bucket)),
                                load.getSectionBytes(),
                                new AtomicBoolean())));
  }

  /** Copies the sections that no earlier attempt has, from where they are now. */
  private void copySections(TransferId id, String markerName) {
    try (LatestReplicas replicas = new LatestReplicas(transactions)) {
      CatalogState state = replicas.followMoves(snapshot).getState();
      List<PendingSection> sections =
          manifest.tables().keySet().stream()
              .map(state.tables()::get)
              .flatMap(table -> streamSections(table, state))
              .filter(section -> !storedIds.contains(section.getId()))
              .toList();
      Map<String, Queue<PendingSection>> queues = new TreeMap<>();
      for (PendingSection section : sections) {
        section
            .location
            .nodeIds()
            .forEach(
                nodeId -> queues.computeIfAbsent(nodeId, _ -> new ArrayDeque<>()).add(section));
      }
      Map<String, Throwable> errors = new ConcurrentHashMap<>();
      Futures.awaitAll(
          queues.entrySet().stream()
              .map(
                  queue ->
                      CompletableFuture.runAsync(
                              () -> drainQueue(queue.getKey(), queue.getValue(), id, markerName),
                              Thread::startVirtualThread)
                          .exceptionally(
                              error -> {
                                errors.put(queue.getKey(), error);
                                return null;
                              }))
              .toList());
      for (PendingSection section : sections) {
        if (!storedIds.contains(section.getId())) {
          throw TrivetException.from(
              section.location.nodeIds().stream()
                  .map(errors::get)
                  .filter(Objects::nonNull)
                  .findFirst()
                  .orElseThrow());
        }
      }
    }
  }

  private void drainQueue(
      String nodeId, Queue<PendingSection> queue, TransferId id, String markerName) {
    WorkerStatus worker =
        membership
            .findWorker(nodeId)
            .filter(WorkerStatus::isUp)
            .orElseThrow(
                () ->
                    new TrivetException(
                        SqlState.CONNECTION_FAILURE, "node " + nodeId + " is down"));
    while (!queue.isEmpty()) {
      List<PendingSection> batch = takeSections(queue, worker);
      WriteSections request =
          new WriteSections(
              id,
              archive,
              markerName,
              batch.stream().map(section -> section.location.preferNode(nodeId)).toList());
      counts.accumulateAndGet(
          WorkerReplies.callWorkers(transport, membership, Map.of(nodeId, request))
              .requireAll()
              .getFirst(),
          CopyCounts::addCounts);
      batch.forEach(section -> storedIds.add(section.getId()));
    }
  }

  private static List<PendingSection> takeSections(
      Queue<PendingSection> queue, WorkerStatus worker) {
    List<PendingSection> batch = new ArrayList<>();
    double remainingBytes =
        Math.max(1, REQUEST_SECONDS * worker.rates().getTotalDiskBytesPerSecond());
    while (!queue.isEmpty()
        && remainingBytes > 0
        && batch.size() < MAX_SECTIONS_PER_LANE * worker.laneCount()) {
      PendingSection section = queue.remove();
      if (!section.isTaken.getAndSet(true)) {
        batch.add(section);
        remainingBytes -= (double) section.bytes;
      }
    }
    return batch;
  }
}
