package dev.trivet.coordinator.membership;

import dev.trivet.catalog.Placement;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.network.Transport;
import dev.trivet.node.NodeConfig;
import dev.trivet.node.NodeMessages.Heartbeat;
import dev.trivet.node.NodeMessages.Ping;
import dev.trivet.node.PeriodicTask;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's right to serve. Two replaced processes are a Raft quorum, and cannot know that
 * they were replaced. So a coordinator also needs recent grants from all coordinators, from most
 * workers, or from all workers outside one failure domain. Those of the workers that have no
 * substitutes must be more than a {@linkplain Placement#isSingleFailure single failure}. Two
 * successors serve only after all workers but such a set have connected to them, so too few still
 * grant to the old pair.
 *
 * <p>One replaced process is also a quorum with a coordinator that was declared gone, to which the
 * workers still grant. So a grant counts only once the grantor's list of replaced processes is
 * known here, and a snapshot that one of them has confirmed is refused.
 *
 * <p>Nodes keep no connection with a replaced process, so any round trip is a grant. It counts from
 * the start of the round trip, on this process's clock, and ends with the connection. Workers grant
 * by their heartbeats, and coordinators by answering pings. All grants end when the time of day
 * jumps ahead, because the monotonic clock stops while a machine is suspended.
 */
public final class CoordinatorLease implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private final Transport transport;
  private final Membership membership;
  private final List<String> peerIds;
  private final Supplier<@Nullable Placement> placements;
  private final Function<String, CompletableFuture<Void>> fetchReplaced;
  private final LongSupplier getNanoTime;
  private final LongSupplier getEpochMillis;
  private final long durationNanos;
  private final long maxJumpNanos;
  private final long dialTimeoutNanos;
  private final PeriodicTask renewals;
  private final Map<String, CompletableFuture<Boolean>> pendingPings = new ConcurrentHashMap<>();
  private final Map<String, Long> grantStartNanos = new HashMap<>();

  /** Caches the result of {@link #computeQuorumValue}, which visits every worker. */
  private long expiryNanos;

  /** The time of day minus the monotonic time, at the last reading. */
  private long epochOffsetNanos;

  /** A round trip that began earlier may span a suspension. */
  private long resumeNanos;

  /** Starts collecting grants. {@code placements} returns null while a new cluster has none. */
  public CoordinatorLease(
      Transport transport,
      Membership membership,
      List<String> coordinatorIds,
      NodeConfig.Timing timing,
      Supplier<@Nullable Placement> placements,
      Function<String, CompletableFuture<Void>> fetchReplaced,
      LongSupplier getNanoTime,
      LongSupplier getEpochMillis) {
    this.transport = transport;
    this.membership = membership;
    this.placements = placements;
    this.fetchReplaced = fetchReplaced;
    this.getNanoTime = getNanoTime;
    peerIds = coordinatorIds.stream().filter(id -> !id.equals(transport.getNodeId())).toList();
    this.getEpochMillis = getEpochMillis;
    durationNanos = getDuration(timing).toNanos();
    maxJumpNanos = timing.heartbeatInterval().toNanos() / 2;
    dialTimeoutNanos = timing.failureTimeout().toNanos();
    expiryNanos = getNanoTime.getAsLong();
    resumeNanos = expiryNanos - durationNanos;
    epochOffsetNanos = TimeUnit.MILLISECONDS.toNanos(getEpochMillis.getAsLong()) - expiryNanos;
    renewals =
        new PeriodicTask("coordinator-lease", timing.heartbeatInterval(), this::pingCoordinators);
    membership.setEchoListener(
        (nodeId, startNanos) -> {
          var _ = acceptGrant(nodeId, startNanos);
        });
    transport.addDisconnectListener((nodeId, _) -> removeGrant(nodeId));
    renewals.start();
  }

  /** Returns how long a grant lasts. */
  public static Duration getDuration(NodeConfig.Timing timing) {
    // An idle worker's echo is two idle intervals old when the next one arrives.
    return timing
        .heartbeatInterval()
        .multipliedBy(2L * Heartbeat.IDLE_INTERVAL_COUNT)
        .plus(timing.failureTimeout().dividedBy(3));
  }

  /**
   * Returns the check of a snapshot that has just been read. The lease need only be held at one
   * moment after that.
   */
  public Runnable createSnapshotCheck() {
    return createSnapshotCheck(() -> false);
  }

  /** Also fails if {@code isQuorumReplaced} holds at that moment. */
  public Runnable createSnapshotCheck(BooleanSupplier isQuorumReplaced) {
    AtomicBoolean hasPassed = new AtomicBoolean(isHeld() && !isQuorumReplaced.getAsBoolean());
    return () -> {
      if (!hasPassed.get()) {
        awaitLease();
        if (isQuorumReplaced.getAsBoolean()) {
          throw new TrivetException(
              SqlState.CANNOT_CONNECT_NOW,
              "coordinator %s has formed a quorum with a replaced process; use another coordinator"
                  .formatted(transport.getNodeId()));
        }
        hasPassed.set(true);
      }
    };
  }

  @Override
  public void close() {
    renewals.close();
  }

  /**
   * Has no timeout for connected nodes, since slow ones are no failure. A ping ends when its node
   * is declared failed.
   */
  private void awaitLease() {
    boolean isViewStable = false;
    while (!isHeld()) {
      Placement placement = placements.get();
      List<String> workerIds = placement == null ? List.of() : placement.getNodeIds();
      Set<String> answeredIds = pingUntilHeld(workerIds);
      List<String> missingIds = peerIds.stream().filter(id -> !answeredIds.contains(id)).toList();
      long workerCount = workerIds.stream().filter(answeredIds::contains).count();
      boolean haveEnoughAnswered =
          computeQuorumValue(placement, id -> answeredIds.contains(id) ? 1 : 0) > 0;
      if (!isHeld() && !haveEnoughAnswered) {
        if (isViewStable) {
          throw new TrivetException(
              SqlState.CANNOT_CONNECT_NOW,
              ("coordinator %s has no lease: it needs all coordinators, most workers, or all"
                      + " workers outside one rack or host, and at least two without substitutes,"
                      + " but reaches"
                      + " neither %s nor more than %d of %d workers")
                  .formatted(transport.getNodeId(), missingIds, workerCount, workerIds.size()));
        }
        membership.awaitStableView();
        isViewStable = true;
      }
    }
  }

  /**
   * Returns the nodes that have answered once the lease is held or all pings have ended. A frozen
   * node accepts a dial and fails only the handshake's long timeout, so a node without a connection
   * gets only {@link #dialTimeoutNanos}.
   */
  private Set<String> pingUntilHeld(List<String> workerIds) {
    Map<String, CompletableFuture<Boolean>> pings = new HashMap<>();
    Stream.concat(peerIds.stream(), workerIds.stream()).forEach(id -> pings.put(id, pingNode(id)));
    List<CompletableFuture<Void>> allPings =
        List.of(CompletableFuture.allOf(pings.values().toArray(CompletableFuture[]::new)));
    long startNanos = getNanoTime.getAsLong();
    boolean hasEnded = false;
    while (!hasEnded && !isHeld()) {
      hasEnded =
          Futures.awaitQuietly(allPings, POLL_INTERVAL)
              || (getNanoTime.getAsLong() - startNanos >= dialTimeoutNanos
                  && pings.entrySet().stream()
                      .allMatch(
                          ping ->
                              ping.getValue().isDone()
                                  || transport.getPeerIncarnation(ping.getKey()) == 0));
    }
    pings.values().removeIf(ping -> !ping.getNow(false));
    return pings.keySet();
  }

  private void pingCoordinators() {
    for (String nodeId : peerIds) {
      var _ = pingNode(nodeId);
    }
  }

  /** Completes with whether the node has answered. Concurrent callers share one ping. */
  private CompletableFuture<Boolean> pingNode(String nodeId) {
    CompletableFuture<Boolean> ping = new CompletableFuture<>();
    CompletableFuture<Boolean> pending = pendingPings.putIfAbsent(nodeId, ping);
    if (pending != null) {
      return pending;
    }
    long startNanos = getNanoTime.getAsLong();
    var _ =
        transport
            .call(nodeId, new Ping())
            .thenCompose(_ -> acceptGrant(nodeId, startNanos))
            .whenComplete(
                (_, error) -> {
                  pendingPings.remove(nodeId);
                  ping.complete(error == null);
                });
    return ping;
  }

  private CompletableFuture<Void> acceptGrant(String nodeId, long startNanos) {
    return fetchReplaced.apply(nodeId).thenRun(() -> addGrant(nodeId, startNanos));
  }

  private synchronized void addGrant(String nodeId, long startNanos) {
    var _ = readClocks();
    if (startNanos - resumeNanos >= 0) {
      grantStartNanos.merge(nodeId, startNanos, (old, added) -> added - old > 0 ? added : old);
    }
  }

  /** Returns the monotonic time. Ends all grants if the machine may have been suspended. */
  private synchronized long readClocks() {
    long nowNanos = getNanoTime.getAsLong();
    long offsetNanos = TimeUnit.MILLISECONDS.toNanos(getEpochMillis.getAsLong()) - nowNanos;
    if (offsetNanos - epochOffsetNanos > maxJumpNanos) {
      grantStartNanos.clear();
      expiryNanos = nowNanos;
      resumeNanos = nowNanos;
    }
    epochOffsetNanos = offsetNanos;
    return nowNanos;
  }

  private synchronized void removeGrant(String nodeId) {
    if (grantStartNanos.remove(nodeId) != null) {
      expiryNanos = getNanoTime.getAsLong();
    }
  }

  /** Does not wait for grants. */
  public boolean isHeld() {
    synchronized (this) {
      long nowNanos = readClocks();
      if (peerIds.isEmpty() || expiryNanos - nowNanos > 0) {
        return true;
      }
    }
    Placement placement = placements.get();
    synchronized (this) {
      long nowNanos = readClocks();
      long oldestStartNanos = nowNanos - durationNanos;
      long remainingNanos =
          computeQuorumValue(
              placement,
              id -> grantStartNanos.getOrDefault(id, oldestStartNanos) - oldestStartNanos);
      expiryNanos = nowNanos + remainingNanos;
      return remainingNanos > 0;
    }
  }

  /** Returns the largest value that all nodes of some set that suffices for the lease reach. */
  private long computeQuorumValue(@Nullable Placement placement, ToLongFunction<String> getValue) {
    long value = peerIds.stream().mapToLong(getValue).min().orElseThrow();
    if (placement == null) {
      return value;
    }
    List<Placement.Node> ascending =
        placement.nodes().stream()
            .sorted(Comparator.comparingLong(worker -> getValue.applyAsLong(worker.nodeId())))
            .toList();
    Placement.Node lowestOfMajority = ascending.get((ascending.size() - 1) / 2);
    Placement.Node witness = findWitness(placement, ascending);
    if (witness == null) {
      return value;
    }
    long majorityValue =
        Math.min(
            getValue.applyAsLong(lowestOfMajority.nodeId()),
            getValue.applyAsLong(witness.nodeId()));
    value = Math.max(value, majorityValue);
    String excludedDomain = ascending.getFirst().getFailureDomain();
    List<Placement.Node> others =
        ascending.stream()
            .filter(worker -> !worker.getFailureDomain().equals(excludedDomain))
            .toList();
    return findWitness(placement, others) == null
        ? value
        : Math.max(value, getValue.applyAsLong(others.getFirst().nodeId()));
  }

  /**
   * Returns the first worker of the shortest suffix of {@code workers} that successors cannot do
   * without, or null. They wait neither for workers with substitutes nor for a single failure among
   * the rest.
   */
  private static Placement.@Nullable Node findWitness(
      Placement placement, List<Placement.Node> workers) {
    List<String> awaitedIds = new ArrayList<>();
    for (Placement.Node worker : workers.reversed()) {
      if (!placement.replacedNodeIds().contains(worker.nodeId())) {
        awaitedIds.add(worker.nodeId());
        if (!placement.isSingleFailure(awaitedIds)) {
          return worker;
        }
      }
    }
    return null;
  }
}
