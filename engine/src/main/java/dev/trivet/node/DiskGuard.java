package dev.trivet.node;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.disk.DirectoryHandle;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.network.Transport;
import dev.trivet.node.DiskMessages.DiskStatus;
import dev.trivet.node.DiskMessages.GetDiskStatus;
import dev.trivet.node.DiskMessages.GetKnownDisks;
import dev.trivet.node.DiskMessages.KnownDisks;
import dev.trivet.node.DiskMessages.PutDiskRecords;
import dev.trivet.node.DiskMessages.RequireDeclaration;
import dev.trivet.storage.Storage;
import dev.trivet.storage.file.DiskCheck;
import dev.trivet.storage.table.BucketSet;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps table data out of a data directory whose disk is absent, where a later mount would hide it.
 * It compares each {@link DirectoryState} with the catalog's {@link DiskRecord}, and has the
 * catalog record a new disk before that stores anything. Reads need no check, but the sections of a
 * disk that is gone must leave the inventory.
 */
public final class DiskGuard implements DiskCheck, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DiskGuard.class);

  /** Exceeds an election of the catalog's leader. */
  private static final Duration RECORD_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration FILE_CHECK_INTERVAL = Duration.ofSeconds(5);

  /** Both maps are by the root of a disk. */
  private record Verdicts(Map<Path, DiskRecord> accepted, Map<Path, String> refusals) {}

  private record CatalogReply(String coordinatorId, KnownDisks known) {}

  private final Node node;
  private final Storage storage;
  private final Transport transport;
  private final Function<Path, String> readFileSystemId;
  private final Duration callTimeout;
  private final Map<Disk, DirectoryState> initialStates;
  private final boolean startedEmpty;
  private final PeriodicTask checks;
  private final CompletableFuture<Void> firstRecord = new CompletableFuture<>();

  /** The disks whose record is from before this start, or before their last absence. */
  private final Set<Disk> unconfirmedDisks = new HashSet<>();

  /**
   * The directory at which this process has last accepted each disk id, or found it at its start.
   */
  private final Map<Long, Disk> acceptedDisksById = new HashMap<>();

  private final Map<Disk, DirectoryHandle> rootHandles = new ConcurrentHashMap<>();
  private final AtomicBoolean isCheckDue = new AtomicBoolean(true);
  private final AtomicBoolean isDeclarationRequired = new AtomicBoolean();
  private volatile Verdicts verdicts = new Verdicts(Map.of(), Map.of());
  private volatile Runnable changeListener = () -> {};
  private volatile Runnable missingFileListener = () -> {};
  private volatile boolean isClusterConfirmed;
  private long lastFileCheckNanos;

  /** {@code readFileSystemId} is {@link FileSystemId#readId}, except in tests. */
  public DiskGuard(Node node, Storage storage, Function<Path, String> readFileSystemId) {
    this.node = node;
    this.storage = storage;
    this.readFileSystemId = readFileSystemId;
    lastFileCheckNanos = node.getClock().getNanoTime();
    transport = node.getTransport();
    NodeConfig config = node.getConfig();
    callTimeout = config.timing().failureTimeout();
    initialStates = readStates(new HashMap<>());
    initialStates.forEach(
        (disk, state) -> {
          // An id that two directories have does not identify either.
          if (state.hasId()) {
            acceptedDisksById.merge(state.observed().diskId(), disk, (_, _) -> null);
          }
        });
    startedEmpty = initialStates.values().stream().allMatch(DirectoryState::isEmpty);
    checks = new PeriodicTask("disk-check", config.timing().heartbeatInterval(), this::pollDisks);
    transport.register(GetDiskStatus.class, _ -> getStatus());
    transport.registerAction(RequireDeclaration.class, _ -> requireDeclaration());
    transport.addDisconnectListener(
        (nodeId, _) -> {
          // A coordinator may return with a restored catalog.
          if (config.getCoordinatorIds().contains(nodeId)) {
            isCheckDue.set(true);
          }
        });
  }

  @Override
  public void awaitRecord() {
    if (!isRecorded()) {
      checks.trigger();
      if (!Futures.awaitQuietly(List.of(firstRecord), RECORD_TIMEOUT)) {
        throw new TrivetException(
            SqlState.IO_ERROR,
            "the catalog has not recorded the disks of worker " + transport.getNodeId());
      }
    }
  }

  @Override
  public boolean hasOpenedAllDirectories() {
    return node.getDisks().size() == node.getConfig().dataDirectories().size();
  }

  @Override
  public BucketSet fetchAssignedBuckets(long loadId) {
    return fetchKnownDisks(/* includesSections= */ true)
        .known
        .assignedSections()
        .getOrDefault(loadId, BucketSet.of(IntStream.empty()));
  }

  @Override
  public boolean isRefused(Disk disk) {
    return verdicts.refusals.containsKey(disk.getRoot());
  }

  @Override
  public void checkFileSystem(Disk disk) {
    if (!isOnAcceptedFileSystem(disk)) {
      checks.trigger();
      throw new TrivetException(
          SqlState.IO_ERROR,
          "data directory %s is no longer on its recorded file system".formatted(disk.getRoot()));
    }
  }

  @Override
  public void close() {
    checks.close();
    rootHandles.values().forEach(DirectoryHandle::close);
  }

  /**
   * Runs {@code listener} after {@link #hasUsableDisk} or {@link #isRecorded} has changed, and
   * {@code onMissingFiles} after sections have become suspect.
   */
  void startChecks(Runnable listener, Runnable onMissingFiles) {
    missingFileListener = onMissingFiles;
    changeListener = listener;
    var _ = firstRecord.thenRun(listener);
    checks.start();
  }

  /** Until this call the directories may be another cluster's, whose ids must not be recorded. */
  void confirmCluster() {
    isClusterConfirmed = true;
    triggerCheck();
  }

  void triggerCheck() {
    checks.trigger();
  }

  /** A directory with contents counts before its check, so that admission needs no quorum. */
  boolean hasUsableDisk() {
    Verdicts current = verdicts;
    return !current.accepted.isEmpty() || (current.refusals.isEmpty() && !startedEmpty);
  }

  boolean isRecorded() {
    return firstRecord.isDone();
  }

  private void requireDeclaration() {
    if (!isDeclarationRequired.getAndSet(true)) {
      LOG.error(describeMissingDeclaration());
    }
  }

  private String describeMissingDeclaration() {
    return ("worker %s serves nothing: its data files name no cluster, and no other worker has a copy of some of them."
            + " If the data directories %s are this cluster's, declare them with \"trivet format --keep-data\"")
        .formatted(transport.getNodeId(), node.getConfig().dataDirectories());
  }

  private DiskStatus getStatus() {
    boolean isDataDeclared =
        readStates(new HashMap<>()).values().stream()
            .noneMatch(DirectoryState::hasDataFilesWithoutId);
    if (isDeclarationRequired.get() && !isDataDeclared && !isClusterConfirmed) {
      return new DiskStatus(false, false, List.of(describeMissingDeclaration()));
    }
    return new DiskStatus(
        verdicts.refusals.size() < node.getDisks().size(),
        isDataDeclared,
        verdicts.refusals.values().stream().sorted().toList());
  }

  private void checkFiles() {
    lastFileCheckNanos = node.getClock().getNanoTime();
    if (storage.markMissingFiles()) {
      // An emptied directory needs its id again.
      isCheckDue.set(true);
      missingFileListener.run();
    }
  }

  private void pollDisks() {
    if (node.getClock().getNanoTime() - lastFileCheckNanos >= FILE_CHECK_INTERVAL.toNanos()) {
      checkFiles();
    }
    node.getDisks().stream()
        .filter(disk -> !isOnAcceptedFileSystem(disk))
        .forEach(unconfirmedDisks::add);
    if ((isClusterConfirmed || startedEmpty)
        && (isCheckDue.getAndSet(false) || !isRecorded() || !unconfirmedDisks.isEmpty())) {
      try {
        compareWithCatalog();
      } catch (TrivetException e) {
        // The heartbeats report an unreachable coordinator.
        LOG.debug("the check of the disks will be repeated: {}", e.getMessage());
        isCheckDue.set(true);
      }
    }
  }

  @Override
  public boolean isOnAcceptedFileSystem(Disk disk) {
    DiskRecord accepted = verdicts.accepted.get(disk.getRoot());
    try {
      return accepted != null
          && accepted.fileSystemId().equals(readFileSystemId.apply(disk.getRoot()))
          && node.getOwnerFile(disk).findOtherOwner().isEmpty();
    } catch (TrivetException _) {
      return false;
    }
  }

  private void compareWithCatalog() {
    long nowMillis = node.getClock().getEpochMillis();
    Verdicts next = new Verdicts(new HashMap<>(), new HashMap<>());
    Map<Disk, DirectoryState> states = readStates(next.refusals);
    if (!hasUsableDisk()
        && initialStates.keySet().stream()
            .anyMatch(disk -> hasNewContents(disk, states.get(disk)))) {
      // The worker has read none of its stored state, such as its cluster id.
      node.getRestartRequest().complete(null);
      return;
    }
    if (hasMovedDisk(states)) {
      // Storage finds the directory of each part only at a start.
      node.getRestartRequest().complete(null);
      return;
    }
    CatalogReply reply = fetchKnownDisks(/* includesSections= */ false);
    KnownDisks known = reply.known.omitFutureConfirmations(nowMillis);
    NewDirectories newDirectories = new NewDirectories(states, known);
    checkFirstIds(states, newDirectories, known, next.refusals);
    newDirectories.storeRefusals(next.refusals.keySet());
    states.keySet().removeIf(disk -> next.refusals.containsKey(disk.getRoot()));
    states.forEach(
        (disk, state) ->
            addVerdict(disk, state, newDirectories.getKnownDisks(disk), nowMillis, next));
    List<DiskRecord> records = listRecords(next, keepDisplacedIds(states, next, known));
    if (known.isInitialized() && !records.equals(reply.known.records())) {
      putRecords(reply, records);
    }
    if (!next.equals(verdicts)) {
      next.refusals.values().forEach(LOG::error);
      LOG.info("table data is stored on {}", next.accepted.values());
      checkFiles();
      verdicts = next;
      changeListener.run();
    }
    if (known.isInitialized()) {
      unconfirmedDisks.removeIf(disk -> next.accepted.containsKey(disk.getRoot()));
      firstRecord.complete(null);
    }
  }

  /** Writes need not wait for a slow catalog if only the confirmations are new. */
  private void putRecords(CatalogReply reply, List<DiskRecord> records) {
    try {
      Futures.await(
          transport.call(reply.coordinatorId, new PutDiskRecords(transport.getNodeId(), records)),
          callTimeout);
    } catch (TrivetException e) {
      if (!omitConfirmations(records).equals(omitConfirmations(reply.known.records()))) {
        throw e;
      }
      isCheckDue.set(true);
    }
  }

  private static List<DiskRecord> omitConfirmations(List<DiskRecord> records) {
    return records.stream().map(record -> record.withConfirmation(0)).toList();
  }

  /** Adds the directories that fail a {@link FirstIdCheck} to {@code refusals}. */
  private void checkFirstIds(
      Map<Disk, DirectoryState> states,
      NewDirectories newDirectories,
      KnownDisks known,
      Map<Path, String> refusals) {
    if (states.keySet().stream().noneMatch(newDirectories::needsFirstId)) {
      return;
    }
    FirstIdCheck check =
        new FirstIdCheck(
            node, () -> fetchKnownDisks(/* includesSections= */ true).known.assignedSections());
    boolean hasWritableDisk =
        !known.records().isEmpty() || states.values().stream().anyMatch(DirectoryState::hasId);
    String remedy =
        ". Mount all of the worker's disks, or declare the directory with \"trivet format --keep-data\"";
    states.forEach(
        (disk, state) -> {
          if (newDirectories.needsFirstId(disk)) {
            check
                .findRefusal(disk, state, hasWritableDisk)
                .map(cause -> formatRefusal(disk, "it has no disk id, and " + cause + remedy))
                .ifPresent(refusal -> refusals.put(disk.getRoot(), refusal));
          }
        });
  }

  /** {@code state} is null if the disk is unreadable, as when it names an unknown cluster. */
  private boolean hasNewContents(Disk disk, @Nullable DirectoryState state) {
    String initialId = Objects.requireNonNull(initialStates.get(disk)).observed().fileSystemId();
    return (state == null || !state.isEmpty())
        && node.getOwnerFile(disk).findOtherOwner().isEmpty()
        && !initialId.equals(readFileSystemId.apply(disk.getRoot()));
  }

  /** Returns whether an accepted disk has left its directory, and is at another of the worker's. */
  private boolean hasMovedDisk(Map<Disk, DirectoryState> states) {
    for (DirectoryState state : states.values()) {
      long diskId = state.observed().diskId();
      Disk original = acceptedDisksById.get(diskId);
      DirectoryState originalState = original == null ? null : states.get(original);
      if (originalState != null && originalState.observed().diskId() != diskId) {
        return true;
      }
    }
    return false;
  }

  /** Adds the unreadable directories to {@code refusals}, and returns the states of the others. */
  private Map<Disk, DirectoryState> readStates(Map<Path, String> refusals) {
    Map<Disk, DirectoryState> states = new HashMap<>();
    for (Disk disk : node.getDisks()) {
      try {
        states.put(disk, DirectoryState.readState(disk, readFileSystemId));
      } catch (TrivetException e) {
        refusals.put(disk.getRoot(), formatRefusal(disk, e.getMessage()));
      }
    }
    return states;
  }

  /** Asks all coordinators and returns the first reply, so that a frozen one causes no delay. */
  private CatalogReply fetchKnownDisks(boolean includesSections) {
    Map<String, CompletableFuture<KnownDisks>> calls =
        transport.callAll(
            node.getConfig().getCoordinatorIds(),
            new GetKnownDisks(transport.getNodeId(), includesSections));
    CompletableFuture<CatalogReply> firstReply = new CompletableFuture<>();
    List<CompletableFuture<?>> replies = new ArrayList<>();
    calls.forEach(
        (id, call) ->
            replies.add(
                call.thenAccept(known -> firstReply.complete(new CatalogReply(id, known)))));
    var _ =
        CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new))
            .handle((_, error) -> error != null && firstReply.completeExceptionally(error));
    try {
      return Futures.await(firstReply, callTimeout);
    } finally {
      calls.values().forEach(call -> call.cancel(true));
    }
  }

  private void addVerdict(
      Disk disk, DirectoryState state, KnownDisks known, long nowMillis, Verdicts next) {
    DiskRecord observed = state.observed();
    long diskId = state.chooseId(known).orElse(DiskIdFile.NO_ID);
    if (diskId == DiskIdFile.NO_ID) {
      String cause =
          known
              .findRecord(observed.directory())
              .map(recorded -> "its disk is recorded on " + recorded.fileSystemId())
              .orElse("it is empty and has no recorded disk");
      next.refusals.put(
          disk.getRoot(),
          formatRefusal(
              disk,
              "it is on file system %s, but %s. Mount its disk, or declare a new one with \"trivet format\""
                  .formatted(observed.fileSystemId(), cause)));
      return;
    }
    try {
      if (diskId != observed.diskId()) {
        DiskIdFile.writeId(disk, diskId);
      }
      node.getOwnerFile(disk).claimDirectory();
    } catch (TrivetException e) {
      // A full disk is recognized by its file system until a later check stores the id.
      LOG.warn("could not store the disk's id and owner: {}", e.getMessage());
    }
    acceptedDisksById.put(diskId, disk);
    openRootHandle(disk, observed.fileSystemId());
    long confirmedMillis =
        Optional.ofNullable(verdicts.accepted.get(disk.getRoot()))
            .filter(_ -> !unconfirmedDisks.contains(disk))
            .map(DiskRecord::confirmedMillis)
            .orElse(nowMillis);
    next.accepted.put(
        disk.getRoot(),
        new DiskRecord(observed.directory(), diskId, observed.fileSystemId(), confirmedMillis));
  }

  /**
   * A directory on the root file system may be the mount point of an absent disk. If the mounts
   * hide both copies of a section, repair reads them through this handle. Any other file system
   * gets none, because the operator must be able to unmount it.
   */
  private void openRootHandle(Disk disk, String fileSystemId) {
    if (FileSystemId.hasMountPoint(fileSystemId, "/")) {
      DirectoryHandle.openRoot(
              disk, () -> !fileSystemId.equals(readFileSystemId.apply(disk.getRoot())))
          .ifPresent(
              handle -> {
                disk.setRootHandle(handle);
                Optional.ofNullable(rootHandles.put(disk, handle))
                    .ifPresent(DirectoryHandle::close);
              });
    }
  }

  /**
   * A disk that moves to another directory replaces the record of an absent one. The directory that
   * it has left then records the absent disk's id, so that this is recognized wherever it returns.
   */
  private static KnownDisks keepDisplacedIds(
      Map<Disk, DirectoryState> states, Verdicts next, KnownDisks known) {
    Map<Long, DirectoryState> acceptedById = new HashMap<>();
    states.forEach(
        (disk, state) -> {
          if (next.accepted.containsKey(disk.getRoot())) {
            acceptedById.put(state.observed().diskId(), state);
          }
        });
    Iterator<Long> displacedIds =
        known.records().stream()
            .map(record -> acceptedById.get(record.diskId()))
            .filter(Objects::nonNull)
            .flatMap(state -> state.findDisplacedId(known).stream())
            .filter(diskId -> !acceptedById.containsKey(diskId))
            .iterator();
    List<DiskRecord> records = new ArrayList<>();
    for (DiskRecord record : known.records()) {
      boolean isVacated =
          acceptedById.containsKey(record.diskId())
              && !next.accepted.containsKey(Path.of(record.directory()));
      records.add(
          isVacated && displacedIds.hasNext() ? record.withDiskId(displacedIds.next()) : record);
    }
    return known.withRecords(records);
  }

  /** A configured directory that is refused, or that could not be opened, keeps its record. */
  private List<DiskRecord> listRecords(Verdicts next, KnownDisks known) {
    return node.getConfig().dataDirectories().stream()
        .map(directory -> directory.toAbsolutePath().normalize())
        .map(
            root ->
                Optional.ofNullable(next.accepted.get(root))
                    .or(() -> known.findRecord(root.toString())))
        .flatMap(Optional::stream)
        .toList();
  }

  private static String formatRefusal(Disk disk, String cause) {
    return "data directory %s stores no table data: %s".formatted(disk.getRoot(), cause);
  }
}
