package dev.trivet.coordinator.maintenance;

import dev.trivet.io.Futures;
import dev.trivet.io.message.Request;
import dev.trivet.io.network.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Asks nodes for state that they have in memory, without waiting long for a frozen one. */
final class NodePolls {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private NodePolls() {}

  /** Returns the replies that arrive in time, by node id. */
  static <R> Map<String, R> pollNodes(
      Transport transport, List<String> nodeIds, Request<R> request) {
    Map<String, CompletableFuture<R>> calls = transport.callAll(nodeIds, request);
    try {
      Futures.awaitQuietly(calls.values(), TIMEOUT);
      return Futures.getResults(calls);
    } finally {
      calls.values().forEach(call -> call.cancel(false));
    }
  }
}
