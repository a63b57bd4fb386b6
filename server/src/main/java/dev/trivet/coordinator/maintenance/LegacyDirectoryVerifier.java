package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.Catalog;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.coordinator.maintenance.LegacyLoadComparison.Verdict;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.io.Futures;
import dev.trivet.io.Transport;
import dev.trivet.node.Node;
import dev.trivet.node.NodeMessages.WorkerDescription;
import dev.trivet.node.NodeState;
import dev.trivet.node.PeriodicTask;
import dev.trivet.storage.StorageMessages.LegacyInventory;
import dev.trivet.storage.StorageMessages.ListLegacyLoads;
import dev.trivet.storage.StorageMessages.PreserveLegacyLoads;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Admits the workers whose data files name no cluster, after a {@link LegacyLoadComparison}. */
public final class LegacyDirectoryVerifier implements AutoCloseable {
  private static final int MAX_DEFERRED_CHECK_COUNT = 5;

  private final Transport transport;
  private final Catalog catalog;
  private final Membership membership;
  private final Duration timeout;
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
    try (CatalogSnapshot snapshot = catalog.openSnapshot()) {
      Set<String> nodeIds = new HashSet<>(membership.getAdmittedIds());
      workers.forEach(worker -> nodeIds.add(worker.address().nodeId()));
      Map<String, CompletableFuture<LegacyInventory>> replies =
          transport.callAll(nodeIds, new ListLegacyLoads());
      Futures.awaitQuietly(replies.values(), timeout);
      LegacyLoadComparison comparison =
          new LegacyLoadComparison(snapshot.getState(), Futures.getResults(replies));
      // Workers that start together are compared with each other before any is admitted.
      if (!comparison.hasAllMembers() && ++incompleteCheckCount <= MAX_DEFERRED_CHECK_COUNT) {
        return;
      }
      for (WorkerDescription worker : workers) {
        String nodeId = worker.address().nodeId();
        Verdict verdict = comparison.getVerdict(nodeId);
        if (verdict == Verdict.UNUSED && isRefused(nodeId)) {
          // The loads that it contradicted have been rewritten or dropped since.
          continue;
        }
        if (verdict == Verdict.UNUSED) {
          var _ =
              transport
                  .call(
                      nodeId,
                      new PreserveLegacyLoads(
                          new HashSet<>(snapshot.getState().getStoredLoads().keySet())))
                  .thenRun(() -> membership.identifyWorker(worker, false));
        } else if (verdict != Verdict.UNDECIDED) {
          membership.identifyWorker(worker, verdict == Verdict.FOREIGN);
        }
      }
    }
  }
}
