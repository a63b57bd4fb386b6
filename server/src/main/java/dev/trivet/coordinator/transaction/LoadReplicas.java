package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.Placement;
import dev.trivet.catalog.ReplicaMaps;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.Retry;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.coordinator.membership.WorkerReplies;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.io.Futures;
import dev.trivet.io.message.Request;
import dev.trivet.io.network.Transport;
import dev.trivet.storage.table.BucketSet;
import dev.trivet.storage.table.ObservedDomain;
import dev.trivet.storage.table.ReplicaMap;
import dev.trivet.storage.table.StorageMessages.CompactLoads;
import dev.trivet.storage.table.StorageMessages.ConfirmLoad;
import dev.trivet.storage.table.StorageMessages.CopySections;
import dev.trivet.storage.table.StorageMessages.LoadInventory;
import dev.trivet.storage.table.StorageMessages.SealLoad;
import dev.trivet.storage.table.StorageMessages.SealedSections;
import dev.trivet.storage.table.StorageMessages.SectionSource;
import dev.trivet.storage.table.StorageMessages.SectionSummary;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableVersion;
import dev.trivet.storage.write.LoadTarget;
import dev.trivet.storage.write.LoadWriter;
import dev.trivet.storage.write.StagedRowMerger.MergedSections;
import dev.trivet.storage.write.WriteSummary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Brings each section of an uncommitted load onto two disks. A copy counts only while the
 * incarnation that reported it as synced is up, and must be confirmed again before the commit.
 */
public final class LoadReplicas {
  /** Bounds the substitutes that are tried when, for example, every disk is full. */
  private static final int MAX_COPY_ROUNDS = 4;

  /**
   * In place of an incarnation: the worker may be a source of the section, but is no copy of it.
   */
  private static final long UNCONFIRMED = 0;

  /** An uncommitted load on its replicas. It has no rows until it is sealed. */
  public record OpenLoad(StoredLoad load, ReplicaMap replicaMap, boolean isSealed) {}

  private final Transport transport;
  private final Membership membership;
  private final LoadTarget target;
  private final DegradedReplicas degradedReplicas;
  private final List<List<String>> replicas;
  private ReplicaMap replicaMap;
  private List<ObservedDomain> domains = List.of();
  private final Map<Integer, SectionSummary> sections = new TreeMap<>();

  /** For each bucket with rows, the incarnation of each worker that has synced its section. */
  private final Map<Integer, Map<String, Long>> holders = new TreeMap<>();

  private final SequencedMap<String, TrivetException> failures = new LinkedHashMap<>();

  /** The incarnations that get no copy, because they have failed a seal or a copy. */
  private final Map<String, Long> failedIncarnations = new HashMap<>();

  /** The seals of degraded workers for which the load has not waited. They continue to run. */
  private final Map<String, Request<SealedSections>> abandonedSeals = new HashMap<>();

  private volatile OpenLoad openLoad;

  /** Creates a load that is written to {@code nodeIds.get(bucket)}. */
  public LoadReplicas(
      Transport transport,
      Membership membership,
      Table table,
      long loadId,
      Placement placement,
      List<List<String>> nodeIds) {
    this.transport = transport;
    this.membership = membership;
    replicas = new ArrayList<>(nodeIds);
    replicaMap = ReplicaMaps.createMap(replicas);
    target = new LoadTarget(loadId, table.id(), table.name(), table.layout(), replicaMap);
    degradedReplicas = new DegradedReplicas(transport, membership, placement, target);
    openLoad = new OpenLoad(getStoredLoad(), replicaMap, false);
  }

  /**
   * Returns the placement's replicas, with a substitute for each worker that is down, and if
   * possible for each of {@code avoidedIds}.
   */
  public static List<List<String>> chooseNodes(
      Membership membership, Placement placement, String tableName, Set<String> avoidedIds) {
    Set<String> excluded = getUnusableNodes(placement, getIncarnations(membership));
    if (placement.nodes().size() - excluded.size() < placement.getReplicaCount()) {
      throw new TrivetException(
          SqlState.INSUFFICIENT_RESOURCES,
          "a load into \"%s\" needs %d workers, but these are down: %s"
              .formatted(tableName, placement.getReplicaCount(), String.join(", ", excluded)));
    }
    return IntStream.range(0, placement.getBucketCount())
        .mapToObj(
            bucket ->
                placement.chooseReplicas(
                    bucket, placement.getReplicas(bucket), excluded, avoidedIds))
        .toList();
  }

  LoadTarget getTarget() {
    return target;
  }

  /** See {@link DegradedReplicas#stopStaging}. Any thread may call this. */
  void stopStaging(WorkerStatus degraded) {
    degradedReplicas.stopStaging(degraded.getNodeId());
  }

  DegradedReplicas getDegradedReplicas() {
    return degradedReplicas;
  }

  /** Returns the load as of the last {@link #restoreCopies}. Any thread may call this. */
  OpenLoad getOpenLoad() {
    return openLoad;
  }

  public ReplicaMap getReplicaMap() {
    return replicaMap;
  }

  public StoredLoad getStoredLoad() {
    return new StoredLoad(
        target.loadId(),
        sections.values().stream().mapToLong(SectionSummary::rowCount).sum(),
        BucketSet.of(sections.keySet().stream().mapToInt(Integer::intValue)),
        getReplicaMap().id(),
        sections.values().stream()
            .flatMapToLong(section -> Arrays.stream(section.columnBytes()))
            .sum());
  }

  /** Returns the replicas of the buckets that have rows. */
  public Stream<String> streamHolderIds() {
    return sections.keySet().stream().flatMap(bucket -> replicas.get(bucket).stream());
  }

  /**
   * Returns one replica of each section, and the domains of all their rows. Call it once: it
   * releases the domains, which would stay on the heap outside any budget until the commit.
   */
  SealedSections takeSections() {
    SealedSections sealed = new SealedSections(List.copyOf(sections.values()), domains);
    domains = List.of();
    return sealed;
  }

  /** Has each replica that received all its rows seal them; each checks its own row counts. */
  void sealRows(WriteSummary summary) {
    long[] rowCounts = summary.bucketRowCounts();
    if (rowCounts.length != replicas.size()
        || summary.getRowCount() != summary.statistics().rowCount()
        || summary.statistics().columns().size() != target.layout().columns().size()
        || !summary.statistics().types().equals(target.layout().getTypes())) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the write summary does not describe load " + target.loadId());
    }
    summary
        .failedNodes()
        .forEach(
            (nodeId, message) ->
                failures.put(nodeId, new TrivetException(SqlState.CONNECTION_FAILURE, message)));
    degradedReplicas.completeSubstitutes(summary, replicas);
    EncoderAssignment encoders =
        EncoderAssignment.assignBuckets(
            replicas,
            summary,
            membership.getUpWorkers().stream()
                .filter(worker -> !failures.containsKey(worker.getNodeId()))
                .toList());
    Map<String, Request<SealedSections>> seals =
        writeSections(
            summary.getBuckets(),
            buckets ->
                new SealLoad(
                    target.loadId(),
                    target.layout(),
                    replicas.size(),
                    buckets,
                    Arrays.stream(buckets).mapToLong(bucket -> rowCounts[bucket]).toArray(),
                    encoders.listReplicaIds(buckets)));
    abandonedSeals.putAll(seals);
    abandonedSeals.keySet().retainAll(failures.keySet());
    abandonedSeals.keySet().retainAll(membership.getDegradedIds());
    if (listUnsealedBuckets().isEmpty()) {
      degradedReplicas.discardUnsealedRows(abandonedSeals.keySet());
    }
    checkNullable(domains);
  }

  /**
   * After {@link #sealRows}, brings each section onto two workers, or throws.
   *
   * @param hasSpareRows whether a worker has failed since the load began, so that other workers may
   *     have staged copies. They replace a section whose only holder fails before it is copied.
   */
  void completeSections(WriteSummary summary, Placement currentPlacement, boolean hasSpareRows) {
    SectionRecovery recovery =
        new SectionRecovery(transport, membership, target, summary.bucketRowCounts());
    Placement placement = currentPlacement.withCoarserBuckets(replicas.size());
    // If disks are full, the copies of the sections need the space of the staged rows.
    boolean keepsRows =
        hasSpareRows && membership.getDegradedIds().containsAll(membership.getAvoidedIds());
    for (int round = 1; ; round++) {
      if (recoverSections(recovery, placement) && !keepsRows) {
        recovery.discardStagedRows(abandonedSeals.keySet());
      }
      List<Integer> lostBuckets = listUnsealedBuckets();
      try {
        restoreCopies(currentPlacement);
        break;
      } catch (TrivetException error) {
        Futures.checkInterrupted();
        if (round == MAX_COPY_ROUNDS || !lostBuckets.isEmpty() || listUnsealedBuckets().isEmpty()) {
          throw error;
        }
      }
    }
    if (keepsRows) {
      recovery.startDiscard(abandonedSeals.keySet());
    }
  }

  /**
   * Seals the buckets that have no section on a worker that is up, if the workers together have
   * their rows, and returns whether it did. Otherwise {@link #restoreCopies} reports the failure.
   */
  private boolean recoverSections(SectionRecovery recovery, Placement placement) {
    awaitNeededSeals();
    if (listUnsealedBuckets().isEmpty()
        || !failures.values().stream().allMatch(SectionRecovery::isRecoverable)) {
      return false;
    }
    boolean hasRowsWithoutSpace = false;
    for (int round = 0; round < MAX_COPY_ROUNDS; round++) {
      Map<String, Long> incarnations = getIncarnations(membership);
      Set<String> excluded = getUnusableNodes(placement, incarnations);
      excluded.addAll(findFailedWriters(incarnations));
      Set<String> avoidedIds = membership.getAvoidedIds();
      Map<Integer, List<String>> candidates = new TreeMap<>();
      for (int bucket : listUnsealedBuckets()) {
        candidates.put(
            bucket, placement.chooseReplicas(bucket, replicas.get(bucket), excluded, avoidedIds));
      }
      WorkerReplies<MergedSections> replies = recovery.sealBuckets(candidates);
      recordErrors(replies.errors(), incarnations);
      replies
          .responses()
          .forEach(
              (nodeId, reply) -> {
                if (reply.hasExactDomains()) {
                  checkNullable(reply.sealed().domains());
                }
                recordSections(nodeId, incarnations, reply.sealed());
              });
      if (listUnsealedBuckets().isEmpty()) {
        return true;
      }
      if (replies.errors().isEmpty() && replies.responses().isEmpty()) {
        break;
      }
      hasRowsWithoutSpace =
          !replies.errors().isEmpty()
              && replies.errors().values().stream().noneMatch(Retry.ON_SAME_REPLICA::appliesTo);
    }
    if (hasRowsWithoutSpace) {
      // A retry of the load would not help.
      failures.values().removeIf(Retry.ON_SAME_REPLICA::appliesTo);
    }
    return false;
  }

  /** Includes the buckets whose sections are only on workers that are down. */
  private List<Integer> listUnsealedBuckets() {
    Map<String, Long> incarnations = getIncarnations(membership);
    return holders.keySet().stream()
        .filter(bucket -> getSources(bucket, incarnations).isEmpty())
        .toList();
  }

  /** Returns the running workers that have failed to write, and not just to be reached. */
  private List<String> findFailedWriters(Map<String, Long> incarnations) {
    return failures.entrySet().stream()
        .filter(failure -> !Retry.ON_SAME_REPLICA.appliesTo(failure.getValue()))
        .map(Map.Entry::getKey)
        .filter(nodeId -> Objects.equals(incarnations.get(nodeId), failedIncarnations.get(nodeId)))
        .toList();
  }

  private void checkNullable(List<ObservedDomain> columnDomains) {
    for (int column = 0; column < columnDomains.size(); column++) {
      if (columnDomains.get(column).domain().nullable()) {
        target.checkNullable(column);
      }
    }
  }

  /** Has each replica write the rows of {@code source} as this load. */
  public void compactRows(TableVersion source, double bytesPerSecond) {
    int bucketCount = replicas.size();
    IntPredicate mayHaveRows =
        bucket ->
            source.loads().stream()
                .anyMatch(
                    load ->
                        load.buckets()
                            .contains(
                                bucket
                                    / (bucketCount / source.getReplicaMap(load).getBucketCount())));
    writeSections(
        BucketSet.of(IntStream.range(0, bucketCount).filter(mayHaveRows)),
        buckets ->
            new CompactLoads(
                target.loadId(), target.layout(), source, buckets, bucketCount, bytesPerSecond));
    // A split can leave a bucket without rows. The total tells that from a failure of both
    // replicas.
    holders.values().removeIf(Map::isEmpty);
    long expectedRowCount = source.loads().stream().mapToLong(StoredLoad::getLiveRowCount).sum();
    if (getStoredLoad().rowCount() != expectedRowCount) {
      SqlState state =
          failures.values().stream().anyMatch(error -> error.getSqlState() == SqlState.DISK_FULL)
              ? SqlState.DISK_FULL
              : SqlState.INSUFFICIENT_RESOURCES;
      throw new TrivetException(
          failures.isEmpty() ? SqlState.INTERNAL_ERROR : state,
          "compaction of \"%s\" wrote %d rows; expected %d; failed workers: %s"
              .formatted(
                  target.tableName(), getStoredLoad().rowCount(), expectedRowCount, failures));
    }
  }

  /**
   * Like {@link #restoreCopies}, but counts only the copies that their holders confirm now. A disk
   * may have failed since the seal, while its worker kept running.
   */
  public void confirmCopies(Placement currentPlacement) {
    Map<String, Long> incarnations = getIncarnations(membership);
    Map<String, ConfirmLoad> requests =
        holders.keySet().stream()
            .flatMap(bucket -> getSources(bucket, incarnations).stream())
            .distinct()
            .collect(
                Collectors.toMap(nodeId -> nodeId, _ -> new ConfirmLoad(null, target.loadId())));
    Map<String, LoadInventory> replies =
        WorkerReplies.callWorkers(transport, membership, requests).responses();
    holders.values().forEach(bucketHolders -> bucketHolders.replaceAll((_, _) -> UNCONFIRMED));
    replies.forEach(
        (nodeId, reply) ->
            recordInventory(nodeId, incarnations.getOrDefault(nodeId, UNCONFIRMED), reply));
    failures.clear();
    failedIncarnations.clear();
    restoreCopies(currentPlacement);
  }

  /** Takes the replicas of {@code map}. They count once {@link #confirmCopies} has asked them. */
  void followMove(ReplicaMap map) {
    holders.forEach(
        (bucket, bucketHolders) -> {
          replicas.set(bucket, map.getReplicas(bucket));
          replicas.get(bucket).forEach(nodeId -> bucketHolders.putIfAbsent(nodeId, UNCONFIRMED));
        });
  }

  private void recordInventory(String nodeId, long incarnation, LoadInventory inventory) {
    holders.forEach(
        (bucket, bucketHolders) -> {
          if (inventory.buckets().contains(bucket)) {
            bucketHolders.replace(nodeId, incarnation);
          } else if (!inventory.suspectBuckets().contains(bucket)) {
            bucketHolders.remove(nodeId);
          }
        });
  }

  /** Copies sections to substitutes until each is on two members that are up, or throws. */
  void restoreCopies(Placement currentPlacement) {
    Placement placement = currentPlacement.withCoarserBuckets(replicas.size());
    // A worker that a writer or this coordinator could not reach may well reach its peers by now.
    failures.forEach(
        (nodeId, failure) -> {
          if (Retry.ON_SAME_REPLICA.appliesTo(failure)) {
            failedIncarnations.remove(nodeId);
          }
        });
    for (int round = 0; ; round++) {
      awaitNeededSeals();
      Map<String, Long> incarnations = getIncarnations(membership);
      Set<String> excluded = getUnusableNodes(placement, incarnations);
      // A worker that failed and has restarted since is a usable target again.
      failedIncarnations.keySet().stream()
          .filter(
              nodeId -> Objects.equals(incarnations.get(nodeId), failedIncarnations.get(nodeId)))
          .forEach(excluded::add);
      Set<String> degradedIds = membership.getDegradedIds();
      Set<String> avoidedIds = membership.getAvoidedIds();
      Map<String, CopySections> requests = new HashMap<>();
      for (int bucket : holders.keySet()) {
        for (String nodeId :
            chooseCopyTargets(bucket, placement, incarnations, excluded, avoidedIds)) {
          if (round == MAX_COPY_ROUNDS) {
            throw createShortageError(bucket, placement);
          }
          List<String> sources =
              getSources(bucket, incarnations).stream()
                  .sorted(Comparator.comparing(degradedIds::contains))
                  .toList();
          requests
              .computeIfAbsent(nodeId, _ -> new CopySections(target.loadId(), new ArrayList<>()))
              .sections()
              .add(new SectionSource(bucket, sources));
        }
      }
      if (requests.isEmpty()) {
        replicaMap = ReplicaMaps.createMap(replicas);
        openLoad = new OpenLoad(getStoredLoad(), replicaMap, true);
        return;
      }
      callWorkers(requests, incarnations, (_, _) -> false);
    }
  }

  /** Waits for the abandoned seals after all, if a section has lost its other holder. */
  private void awaitNeededSeals() {
    if (!abandonedSeals.isEmpty() && !listUnsealedBuckets().isEmpty()) {
      callWorkers(abandonedSeals, getIncarnations(membership), (_, _) -> false);
      abandonedSeals.clear();
    }
  }

  /** Updates the bucket's replicas, and returns those that have not confirmed its section. */
  private List<String> chooseCopyTargets(
      int bucket,
      Placement placement,
      Map<String, Long> incarnations,
      Set<String> excluded,
      Set<String> avoidedIds) {
    Map<String, Long> bucketHolders = holders.getOrDefault(bucket, Map.of());
    List<String> preferred =
        Stream.concat(replicas.get(bucket).stream(), placement.getReplicas(bucket).stream())
            .toList();
    Predicate<String> lacksSection =
        nodeId -> !Objects.equals(bucketHolders.get(nodeId), incarnations.get(nodeId));
    List<String> chosen =
        placement.chooseReplicas(
            bucket, preferred, excluded, avoidedIds.stream().filter(lacksSection).toList());
    if (chosen.size() < placement.getReplicaCount() || getSources(bucket, incarnations).isEmpty()) {
      throw createShortageError(bucket, placement);
    }
    replicas.set(bucket, chosen);
    return chosen.stream().filter(lacksSection).toList();
  }

  /** A restarted holder is still a source: it normally has the section, and a copy is verified. */
  private List<String> getSources(int bucket, Map<String, Long> incarnations) {
    return holders.getOrDefault(bucket, Map.of()).keySet().stream()
        .filter(incarnations::containsKey)
        .toList();
  }

  /** Returns the requests that it has sent, by worker. */
  private Map<String, Request<SealedSections>> writeSections(
      BucketSet buckets, Function<int[], Request<SealedSections>> factory) {
    Map<String, IntStream.Builder> bucketsByNode = new HashMap<>();
    for (int bucket : buckets.stream().toArray()) {
      holders.put(bucket, new TreeMap<>());
      for (String nodeId : replicas.get(bucket)) {
        bucketsByNode.computeIfAbsent(nodeId, _ -> IntStream.builder()).add(bucket);
      }
    }
    bucketsByNode.keySet().removeAll(failures.keySet());
    Map<String, Request<SealedSections>> requests = new HashMap<>();
    bucketsByNode.forEach(
        (nodeId, nodeBuckets) ->
            requests.put(nodeId, factory.apply(nodeBuckets.build().toArray())));
    callWorkers(
        requests,
        getIncarnations(membership),
        (nodeId, sealedIds) ->
            buckets.stream()
                .mapToObj(replicas::get)
                .filter(nodeIds -> nodeIds.contains(nodeId))
                .allMatch(nodeIds -> nodeIds.stream().anyMatch(sealedIds::contains)));
    return requests;
  }

  /** The incarnations predate the calls, so a restart in between can only cause another check. */
  private void callWorkers(
      Map<String, ? extends Request<SealedSections>> requests,
      Map<String, Long> incarnations,
      BiPredicate<String, Set<String>> isReplaceable) {
    WorkerReplies<SealedSections> replies =
        WorkerReplies.callWorkers(transport, membership, requests, isReplaceable);
    recordErrors(replies.errors(), incarnations);
    replies.responses().forEach((nodeId, reply) -> recordSections(nodeId, incarnations, reply));
  }

  private void recordErrors(Map<String, TrivetException> errors, Map<String, Long> incarnations) {
    errors.forEach(
        (nodeId, error) -> {
          failures.putLast(nodeId, error);
          failedIncarnations.put(nodeId, incarnations.getOrDefault(nodeId, UNCONFIRMED));
        });
  }

  private void recordSections(String nodeId, Map<String, Long> incarnations, SealedSections reply) {
    domains = ObservedDomain.mergeColumns(domains, reply.domains());
    for (SectionSummary section : reply.sections()) {
      recordSection(nodeId, incarnations.getOrDefault(nodeId, UNCONFIRMED), section);
    }
  }

  private void recordSection(String nodeId, long incarnation, SectionSummary section) {
    SectionSummary first = sections.computeIfAbsent(section.bucket(), _ -> section);
    if (first.rowCount() != section.rowCount() || first.checksum() != section.checksum()) {
      throw new TrivetException(
          SqlState.DATA_CORRUPTED,
          "the replicas of bucket %d of load %d differ: %d rows with checksum %x on %s, but %d with %x"
              .formatted(
                  section.bucket(),
                  target.loadId(),
                  section.rowCount(),
                  section.checksum(),
                  nodeId,
                  first.rowCount(),
                  first.checksum()));
    }
    holders.computeIfAbsent(section.bucket(), _ -> new TreeMap<>()).put(nodeId, incarnation);
  }

  /** Returns whether the bucket lacks copies only because of failures that have ended. */
  private boolean isShortageTransient(int bucket, Placement placement) {
    Set<String> downIds = getUnusableNodes(placement, getIncarnations(membership));
    return placement.nodes().size() - downIds.size() >= placement.getReplicaCount()
        && !downIds.containsAll(target.replicaMap().getReplicas(bucket))
        && (failures.isEmpty()
            || failures.values().stream().anyMatch(Retry.ON_SAME_REPLICA::appliesTo));
  }

  private TrivetException createShortageError(int bucket, Placement placement) {
    if (isShortageTransient(bucket, placement)) {
      return LoadWriter.createRetryError(target, bucket, "");
    }
    String message =
        "could not store two copies of bucket %d of \"%s\" (workers %s)"
            .formatted(bucket, target.tableName(), String.join(", ", replicas.get(bucket)));
    if (failures.isEmpty()) {
      return new TrivetException(SqlState.INSUFFICIENT_RESOURCES, message + ": workers are down");
    }
    TrivetException cause = List.copyOf(failures.values()).getLast();
    // Class 08 would tell the client that its own connection has failed.
    SqlState state =
        cause.getSqlState() == SqlState.CONNECTION_FAILURE
            ? SqlState.INSUFFICIENT_RESOURCES
            : cause.getSqlState();
    return new TrivetException(state, message + ": " + cause.getMessage(), cause);
  }

  private static Map<String, Long> getIncarnations(Membership membership) {
    return membership.getUpWorkers().stream()
        .collect(Collectors.toMap(WorkerStatus::getNodeId, WorkerStatus::incarnation));
  }

  private static Set<String> getUnusableNodes(Placement placement, Map<String, Long> incarnations) {
    Set<String> unusable = new TreeSet<>(placement.getNodeIds());
    unusable.removeAll(incarnations.keySet());
    return unusable;
  }
}
