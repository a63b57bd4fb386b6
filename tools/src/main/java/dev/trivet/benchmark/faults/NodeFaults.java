package dev.trivet.benchmark.faults;

import dev.trivet.benchmark.faults.FaultInjector.Remedy;
import dev.trivet.io.Futures;
import dev.trivet.io.IoControl;
import dev.trivet.io.NetworkFault;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Kills, freezes and cuts off nodes. */
record NodeFaults(FaultTarget target) {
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
