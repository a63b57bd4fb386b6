package dev.trivet.coordinator.membership;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Request;
import dev.trivet.io.network.Transport;
import dev.trivet.node.Node;
import dev.trivet.node.NodeMessages.AnnounceShutdown;
import dev.trivet.node.NodeMessages.Ping;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Determines why workers are missing from this coordinator's view, before a statement fails for it.
 * A coordinator that is or was cut off misses healthy workers, so it asks the other coordinators.
 */
public final class FailureDiagnoser {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final int MAX_RECONNECT_RETRY_COUNT = 3;

  /** To another coordinator: returns the workers beyond {@code knownIds} that answer its ping. */
  @MessageId("membership.find_other_workers")
  record FindOtherWorkers(Set<String> knownIds) implements Request<PeerView> {}

  /**
   * @param isAuthoritative whether the peer has workers, including all known ones. One that has
   *     just started, or is cut off itself, finds no other worker although that may run.
   */
  record PeerView(List<String> otherIds, boolean isAuthoritative) {}

  private enum ViewVerdict {
    CONFIRMED,
    INCOMPLETE,
    UNKNOWN
  }

  private final Transport transport;
  private final Clock clock;
  private final Membership membership;
  private final List<String> peerIds;
  private final Duration failureTimeout;
  private final Duration pingTimeout;
  private final Set<Long> stoppedIncarnations = ConcurrentHashMap.newKeySet();

  public FailureDiagnoser(Node node, Membership membership) {
    this.membership = membership;
    transport = node.getTransport();
    clock = node.getClock();
    peerIds =
        node.getConfig().getCoordinatorIds().stream()
            .filter(id -> !id.equals(transport.getNodeId()))
            .toList();
    failureTimeout = node.getConfig().timing().failureTimeout();
    pingTimeout = failureTimeout.dividedBy(6);
    transport.register(FindOtherWorkers.class, this::findOtherWorkers);
    transport.registerAction(
        AnnounceShutdown.class, request -> stoppedIncarnations.add(request.incarnation()));
  }

  /**
   * Returns the result of {@code action}, which throws if too few workers are up. It is repeated if
   * a missing worker returns. Its error is thrown only once another coordinator has confirmed the
   * view; without that, the error says that this coordinator is cut off.
   */
  public <T> T callWithConfirmedView(Supplier<T> action) {
    for (int attempt = 1; ; attempt++) {
      Set<String> failedIds = ConcurrentHashMap.newKeySet();
      try (var _ = membership.addFailureListener(worker -> failedIds.add(worker.getNodeId()))) {
        Set<String> upIds = new HashSet<>(getUpIds());
        try {
          return action.get();
        } catch (TrivetException e) {
          Futures.checkInterrupted();
          awaitConfirmedView();
          // After this coordinator's own pause, the workers fail and return within one attempt.
          if (attempt <= MAX_RECONNECT_RETRY_COUNT) {
            upIds.removeAll(failedIds);
          }
          if (upIds.containsAll(getUpIds())) {
            throw e;
          }
        }
      }
    }
  }

  /** Waits until this coordinator has every worker that another one reaches, or throws 57P03. */
  public void awaitConfirmedView() {
    long deadlineNanos = clock.getNanoTime() + failureTimeout.toNanos();
    while (!peerIds.isEmpty() && compareViews() != ViewVerdict.CONFIRMED) {
      if (clock.getNanoTime() - deadlineNanos >= 0) {
        throw new TrivetException(
            SqlState.CANNOT_CONNECT_NOW,
            "coordinator %s is cut off from other nodes; connect to another coordinator"
                .formatted(transport.getNodeId()));
      }
      clock.sleep(POLL_INTERVAL);
    }
  }

  /**
   * Returns whether this coordinator lacks most of the {@code workerCount} workers, while another
   * one reaches some of those.
   */
  public boolean isCutOff(int workerCount) {
    return !peerIds.isEmpty()
        && 2 * membership.getAdmittedIds().size() < workerCount
        && compareViews() == ViewVerdict.INCOMPLETE;
  }

  /**
   * Returns those {@code workers} whose process has ended without a shutdown request. A worker that
   * is only silent, or has only lost a connection, is not among them.
   */
  public List<WorkerStatus> findCrashedWorkers(Collection<WorkerStatus> workers) {
    // A peer can report an exit while this node's connection still seems open. A ping ends that.
    var _ = pingWorkers(selectIds(workers, this::isConnected), Future::isDone);
    // The dial is refused, or reaches a new process. Heartbeats would show that only later.
    List<String> responsiveIds = pingWorkers(selectIds(workers, this::isMissing), Future::isDone);
    return workers.stream()
        .filter(worker -> responsiveIds.contains(worker.getNodeId()) && isMissing(worker))
        .toList();
  }

  /** Returns whether this node has a connection to the same process of {@code worker}. */
  public boolean isConnected(WorkerStatus worker) {
    return transport.getPeerIncarnation(worker.getNodeId()) == worker.incarnation();
  }

  /** Returns whether the process of {@code worker} is disconnected and announced no shutdown. */
  public boolean isMissing(WorkerStatus worker) {
    return !isConnected(worker) && !hasAnnouncedShutdown(worker);
  }

  public boolean hasAnnouncedShutdown(WorkerStatus worker) {
    return stoppedIncarnations.contains(worker.incarnation());
  }

  private static Set<String> selectIds(
      Collection<WorkerStatus> workers, Predicate<WorkerStatus> condition) {
    return workers.stream()
        .filter(condition)
        .map(WorkerStatus::getNodeId)
        .collect(Collectors.toSet());
  }

  /**
   * The first authoritative reply decides, so that a frozen coordinator delays nothing. Another
   * reply confirms the view only after all calls have ended.
   */
  private ViewVerdict compareViews() {
    CompletableFuture<ViewVerdict> verdict = new CompletableFuture<>();
    Collection<CompletableFuture<PeerView>> calls =
        transport.callAll(peerIds, new FindOtherWorkers(membership.getAdmittedIds())).values();
    AtomicBoolean hasReply = new AtomicBoolean();
    AtomicInteger pendingCount = new AtomicInteger(calls.size());
    for (CompletableFuture<PeerView> call : calls) {
      var _ =
          call.whenComplete(
              (view, error) -> {
                if (error == null) {
                  hasReply.set(true);
                  if (!view.otherIds.isEmpty()) {
                    verdict.complete(ViewVerdict.INCOMPLETE);
                  } else if (view.isAuthoritative) {
                    verdict.complete(ViewVerdict.CONFIRMED);
                  }
                }
                if (pendingCount.decrementAndGet() == 0 && hasReply.get()) {
                  verdict.complete(ViewVerdict.CONFIRMED);
                }
              });
    }
    try {
      return Futures.awaitQuietly(List.of(verdict), pingTimeout.multipliedBy(2))
          ? verdict.join()
          : ViewVerdict.UNKNOWN;
    } finally {
      calls.forEach(call -> call.cancel(false));
    }
  }

  private PeerView findOtherWorkers(FindOtherWorkers request) {
    Set<String> admittedIds = membership.getAdmittedIds();
    Set<String> otherIds = new HashSet<>(getUpIds());
    otherIds.removeAll(request.knownIds());
    return new PeerView(
        pingWorkers(otherIds, ping -> ping.state() == Future.State.SUCCESS),
        !admittedIds.isEmpty() && admittedIds.containsAll(request.knownIds()));
  }

  /** Returns the workers whose ping satisfies {@code condition} within the timeout. */
  private List<String> pingWorkers(Set<String> nodeIds, Predicate<Future<?>> condition) {
    Map<String, CompletableFuture<Boolean>> pings = transport.callAll(nodeIds, new Ping());
    try {
      Futures.awaitQuietly(pings.values(), pingTimeout);
      return pings.entrySet().stream()
          .filter(ping -> condition.test(ping.getValue()))
          .map(Map.Entry::getKey)
          .toList();
    } finally {
      pings.values().forEach(ping -> ping.cancel(false));
    }
  }

  private Set<String> getUpIds() {
    return membership.getUpWorkers().stream()
        .map(WorkerStatus::getNodeId)
        .collect(Collectors.toSet());
  }
}
