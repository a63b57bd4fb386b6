package dev.trivet.coordinator.maintenance;

import dev.trivet.io.Futures;
import dev.trivet.io.message.Request;
import dev.trivet.node.Node;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Requests to all coordinators, of which some may be frozen or down. */
final class CoordinatorCalls {
  private CoordinatorCalls() {}

  /** Returns the responses that arrive within a third of the failure timeout. */
  static <R> Collection<R> collectResponses(Node node, Request<R> request) {
    Map<String, CompletableFuture<R>> replies =
        node.getTransport().callAll(node.getConfig().getCoordinatorIds(), request);
    try {
      Futures.awaitQuietly(
          replies.values(), node.getConfig().timing().failureTimeout().dividedBy(3));
      return Futures.getResults(replies).values();
    } finally {
      replies.values().forEach(reply -> reply.cancel(false));
    }
  }
}
