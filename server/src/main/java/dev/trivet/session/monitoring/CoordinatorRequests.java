package dev.trivet.session.monitoring;

import dev.trivet.io.Futures;
import dev.trivet.io.message.Request;
import dev.trivet.session.Services;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Asks coordinators about their own sessions and queries, and waits briefly for each. */
public record CoordinatorRequests(Services services) {
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(2);

  /** Sends {@code request} to the coordinator that has issued {@code id} to a query or session. */
  public <R> @Nullable R callOwner(long id, Request<R> request) {
    return Futures.await(
        services.transport().call(services.findOwnerId(id), request), REPLY_TIMEOUT);
  }

  /** Calls {@code onSilence}, on any thread, with each coordinator that does not answer. */
  <T, Q extends Request<List<T>>> Stream<T> requestLists(
      Q request, Function<Q, List<T>> localHandler, Consumer<String> onSilence) {
    List<CompletableFuture<List<T>>> replies =
        services.coordinators().stream()
            .map(
                address ->
                    address.nodeId().equals(services.transport().getNodeId())
                        ? CompletableFuture.completedFuture(localHandler.apply(request))
                        : requestList(address.nodeId(), request, onSilence))
            .toList();
    return Futures.awaitAll(replies).stream().flatMap(List::stream);
  }

  private <T> CompletableFuture<List<T>> requestList(
      String nodeId, Request<List<T>> request, Consumer<String> onSilence) {
    return services
        .transport()
        .call(nodeId, request)
        .orTimeout(REPLY_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionally(
            _ -> {
              onSilence.accept(nodeId);
              return List.of();
            });
  }
}
