package dev.trivet.benchmark.faults;

import dev.trivet.benchmark.faults.FaultInjector.Remedy;
import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.io.control.IoControl;
import dev.trivet.io.network.NetworkFault;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Kills, freezes and cuts off nodes. */
record NodeFaults(FaultTarget target) {
  /** Freezes or cuts off a node if {@code kind} says so, and else kills it. */
  Remedy injectFault(FaultKind kind, String nodeId) {
    return switch (kind) {
      case FREEZE_WORKER -> freezeNode(nodeId);
      case PARTITION_WORKER -> partitionNode(nodeId);
      default -> killNodes(List.of(nodeId));
    };
  }

  /** Until then, the cluster could look ready only because it has yet to notice the fault. */
  void awaitFailureTimeout(long faultNanos) {
    Duration minDuration = target.getFailureTimeout().multipliedBy(2);
    Clock.getSystemClock().sleep(minDuration.minusNanos(System.nanoTime() - faultNanos));
  }

  Remedy freezeNode(String nodeId) {
    target.setFrozen(nodeId, true);
    return () -> target.setFrozen(nodeId, false);
  }

  Remedy partitionNode(String nodeId) {
    return setNetworkFault(nodeId, NetworkFault.ofPartition(target.getPeerIds(nodeId)));
  }

  Remedy killNodes(List<String> nodeIds) {
    runOnAll(nodeIds, target::killNode);
    return () -> nodeIds.forEach(target::startNode);
  }

  Remedy setNetworkFault(String nodeId, NetworkFault fault) {
    target.call(nodeId, new IoControl.SetNetworkFault(fault));
    return () -> target.call(nodeId, new IoControl.SetNetworkFault(NetworkFault.NONE));
  }

  static void runOnAll(List<String> nodeIds, Consumer<String> action) {
    List<CompletableFuture<Void>> calls =
        nodeIds.stream()
            .map(
                id ->
                    CompletableFuture.runAsync(() -> action.accept(id), Thread::startVirtualThread))
            .toList();
    Futures.awaitAll(calls);
  }
}
