package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.Catalog;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.maintenance.LegacyLoadComparison.Verdict;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.io.Futures;
import dev.trivet.io.network.Transport;
import dev.trivet.node.DiskMessages.DiskStatus;
import dev.trivet.node.DiskMessages.GetDiskStatus;
import dev.trivet.node.DiskMessages.RequireDeclaration;
import dev.trivet.node.Node;
import dev.trivet.node.NodeMessages.WorkerDescription;
import dev.trivet.node.NodeState;
import dev.trivet.node.PeriodicTask;
import dev.trivet.storage.table.CatalogHistory;
import dev.trivet.storage.table.StorageMessages.LegacyInventory;
import dev.trivet.storage.table.StorageMessages.LegacyPage;
import dev.trivet.storage.table.StorageMessages.ListLegacyLoads;
import dev.trivet.storage.table.StorageMessages.PreserveLegacyLoads;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Admits the workers whose data files name no cluster, after a {@link LegacyLoadComparison}. */
public final class LegacyDirectoryVerifier implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LegacyDirectoryVerifier.class);
  private static final int MAX_DEFERRED_CHECK_COUNT = 5;

  private final Transport transport;
  private final Catalog catalog;
  private final Membership membership;
  private final Duration timeout;
  private final Set<WorkerDescription> reportedWorkers = new HashSet<>();
  private final Map<WorkerDescription, Boolean> hasUnknownValueByWorker = new HashMap<>();
  private final PeriodicTask checks;
  private long incompleteCheckCount;

  /** Starts the checks. A refusal is checked again, because another worker may have caused it. */
  public LegacyDirectoryVerifier(Node node, Catalog catalog, Membership membership) {
    this.catalog = catalog;
    this.membership = membership;
    transport = node.getTransport();
    timeout = node.getConfig().timing().failureTimeout();
    checks =
        new PeriodicTask(
            "legacy-directories",
            node.getConfig().timing().heartbeatInterval(),
            this::verifyWorkers);
    checks.start();
  }

  @Override
  public void close() {
    checks.close();
  }

  private boolean isRefused(String nodeId) {
    return membership
        .findWorker(nodeId)
        .filter(worker -> worker.state() == NodeState.FOREIGN)
        .isPresent();
  }

  private void verifyWorkers() {
    List<WorkerDescription> workers = membership.getUnidentifiedWorkers();
    if (workers.isEmpty()) {
      return;
    }
    CatalogSnapshot snapshot = catalog.openSnapshot();
    snapshot.close();
    CatalogState state = snapshot.getState();
    Map<String, LegacyInventory> inventories = fetchInventories(state.history().clusterId());
    Set<String> declaredIds = fetchDeclaredIds(workers);
    LegacyLoadComparison comparison = new LegacyLoadComparison(state, inventories, declaredIds);
    // Workers that start together are compared with each other before any is admitted.
    if (!comparison.hasAllMembers() && ++incompleteCheckCount <= MAX_DEFERRED_CHECK_COUNT) {
      return;
    }
    for (WorkerDescription worker : workers) {
      String nodeId = worker.address().nodeId();
      if (!declaredIds.contains(nodeId) && hasUnknownValue(worker, state)) {
        membership.identifyWorker(worker, true);
      } else if (comparison.getVerdict(nodeId) == Verdict.UNDECIDED
          && comparison.hasAllMembers()
          && inventories.containsKey(nodeId)) {
        var _ = transport.call(nodeId, new RequireDeclaration());
      } else {
        applyVerdict(worker, comparison, state);
      }
    }
  }

  private boolean hasUnknownValue(WorkerDescription worker, CatalogState state) {
    return hasUnknownValueByWorker.computeIfAbsent(
        worker,
        _ -> new SingleCopyCheck(transport, state, worker.address().nodeId()).hasUnknownValue());
  }

  private Set<String> fetchDeclaredIds(List<WorkerDescription> workers) {
    Map<String, CompletableFuture<DiskStatus>> replies =
        transport.callAll(
            workers.stream().map(worker -> worker.address().nodeId()).toList(),
            new GetDiskStatus());
    Futures.awaitQuietly(replies.values(), timeout);
    return Futures.getResults(replies).entrySet().stream()
        .filter(reply -> reply.getValue().isDataDeclared())
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  private void applyVerdict(
      WorkerDescription worker, LegacyLoadComparison comparison, CatalogState state) {
    String nodeId = worker.address().nodeId();
    Verdict verdict = comparison.getVerdict(nodeId);
    if (verdict == Verdict.UNUSED && isRefused(nodeId)) {
      // The loads that it contradicted have been rewritten or dropped since.
      return;
    }
    if (verdict == Verdict.UNUSED) {
      PreserveLegacyLoads request =
          new PreserveLegacyLoads(
              new HashSet<>(state.getStoredLoads().keySet()),
              comparison.hasUnexplainedLoad(nodeId));
      var _ =
          transport.call(nodeId, request).thenRun(() -> membership.identifyWorker(worker, false));
    } else if (verdict != Verdict.UNDECIDED) {
      membership.identifyWorker(worker, verdict == Verdict.FOREIGN);
    } else if (reportedWorkers.add(worker)) {
      LOG.warn(
          "worker {} is not admitted until the other holders of its loads run, because its data files name no cluster; \"trivet format --keep-data\" declares that they are this cluster's",
          nodeId);
    }
  }

  private Map<String, LegacyInventory> fetchInventories(long clusterId) {
    Map<String, CompletableFuture<LegacyInventory>> replies =
        membership.getWorkers().stream()
            .filter(worker -> worker.state() != NodeState.DOWN)
            .map(WorkerStatus::getNodeId)
            .collect(
                Collectors.toMap(
                    id -> id, id -> Futures.supplyAsync(() -> fetchInventory(id, clusterId))));
    replies.values().forEach(reply -> Futures.await(reply.handle((_, _) -> true)));
    return Futures.getResults(replies);
  }

  private LegacyInventory fetchInventory(String nodeId, long clusterId) {
    LegacyInventory inventory = new LegacyInventory(new HashMap<>(), new HashMap<>());
    long firstLoadId = 0;
    while (firstLoadId < CatalogHistory.MIN_ID_OFFSET) {
      LegacyPage page =
          Futures.await(transport.call(nodeId, new ListLegacyLoads(firstLoadId)), timeout);
      if (page.clusterId() != CatalogHistory.NO_ID && page.clusterId() != clusterId) {
        throw new TrivetException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "worker %s belongs to cluster %d".formatted(nodeId, page.clusterId()));
      }
      inventory.loads().putAll(page.inventory().loads());
      inventory.ownChecksums().putAll(page.inventory().ownChecksums());
      firstLoadId = page.endLoadId();
    }
    return inventory;
  }
}
