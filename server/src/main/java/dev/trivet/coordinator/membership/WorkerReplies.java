package dev.trivet.coordinator.membership;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.message.Request;
import dev.trivet.io.network.Transport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;

/** The outcome of one call to each of several workers, by node id. */
public record WorkerReplies<R>(Map<String, R> responses, Map<String, TrivetException> errors) {
  /**
   * Sends each worker its request, and waits until all have answered or failed. The wait has no
   * timeout, because a slow disk is no failure; it ends for a worker that stops being up.
   */
  public static <R> WorkerReplies<R> callWorkers(
      Transport transport, Membership membership, Map<String, ? extends Request<R>> requests) {
    return callWorkers(transport, membership, requests, (_, _) -> false);
  }

  /**
   * Also stops waiting for a degraded worker, which then counts as failed, once {@code
   * isReplaceable} holds for it and the set of workers that have answered.
   */
  public static <R> WorkerReplies<R> callWorkers(
      Transport transport,
      Membership membership,
      Map<String, ? extends Request<R>> requests,
      BiPredicate<String, Set<String>> isReplaceable) {
    Map<String, CompletableFuture<R>> calls = new HashMap<>();
    requests.forEach((nodeId, request) -> calls.put(nodeId, transport.call(nodeId, request)));
    Set<String> degradedIds = ConcurrentHashMap.newKeySet();
    Runnable failReplaceableCalls =
        () ->
            degradedIds.stream()
                .filter(
                    nodeId ->
                        calls.containsKey(nodeId)
                            && !calls.get(nodeId).isDone()
                            && isReplaceable.test(nodeId, Futures.getResults(calls).keySet()))
                .forEach(nodeId -> failCall(calls, nodeId, "degraded"));
    try (var _ =
            membership.addFailureListener(
                worker -> failCall(calls, worker.getNodeId(), "unreachable"));
        var _ =
            membership.addDegradationListener(
                worker -> {
                  degradedIds.add(worker.getNodeId());
                  failReplaceableCalls.run();
                })) {
      degradedIds.addAll(membership.getDegradedIds());
      for (CompletableFuture<R> call : calls.values()) {
        var _ = call.thenRun(failReplaceableCalls);
      }
      for (String nodeId : calls.keySet()) {
        if (!membership.isUp(nodeId)) {
          failCall(calls, nodeId, "unreachable");
        }
      }
      return awaitCalls(calls);
    } finally {
      calls.values().forEach(call -> call.cancel(false));
    }
  }

  /** Returns the responses, or throws the error of a worker that has failed. */
  public List<R> requireAll() {
    if (!errors.isEmpty()) {
      throw errors.values().iterator().next();
    }
    return List.copyOf(responses.values());
  }

  private static <R> WorkerReplies<R> awaitCalls(Map<String, CompletableFuture<R>> calls) {
    WorkerReplies<R> replies = new WorkerReplies<>(new TreeMap<>(), new TreeMap<>());
    for (Map.Entry<String, CompletableFuture<R>> call : calls.entrySet()) {
      try {
        replies.responses.put(call.getKey(), Futures.await(call.getValue()));
      } catch (TrivetException e) {
        Futures.checkInterrupted();
        replies.errors.put(call.getKey(), e);
      }
    }
    return replies;
  }

  private static void failCall(
      Map<String, ? extends CompletableFuture<?>> calls, String nodeId, String state) {
    CompletableFuture<?> call = calls.get(nodeId);
    if (call != null) {
      call.completeExceptionally(
          new TrivetException(SqlState.CONNECTION_FAILURE, "node " + nodeId + " is " + state));
    }
  }
}
