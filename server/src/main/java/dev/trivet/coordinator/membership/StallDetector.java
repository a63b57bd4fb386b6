package dev.trivet.coordinator.membership;

import dev.trivet.io.Futures;
import dev.trivet.io.network.Transport;
import dev.trivet.node.NodeMessages.Ping;
import dev.trivet.node.PeriodicTask;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pings the workers while a query runs, so that queries can avoid a frozen or cut-off one long
 * before the {@link HeartbeatMonitor} declares it failed. A stall is only a hint: it changes no
 * worker's state, and a query that needs the worker still uses it.
 */
public final class StallDetector implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StallDetector.class);

  /** The scheduling delays of a healthy worker do not shrink with the failure timeout. */
  private static final Duration MIN_TICK_INTERVAL = Duration.ofMillis(100);

  private final Transport transport;
  private final Membership membership;
  private final Duration failureTimeout;
  private final PingTracker pings = new PingTracker();
  private final List<Consumer<String>> listeners = new CopyOnWriteArrayList<>();
  private final List<Consumer<String>> longStallListeners = new CopyOnWriteArrayList<>();
  private final PeriodicTask ticks;

  public StallDetector(Transport transport, Membership membership, Duration failureTimeout) {
    this.transport = transport;
    this.membership = membership;
    this.failureTimeout = failureTimeout;
    Duration interval =
        Collections.max(
            List.of(
                MIN_TICK_INTERVAL,
                failureTimeout.dividedBy(PingTracker.TICKS_PER_FAILURE_TIMEOUT)));
    ticks = new PeriodicTask("stall-detector", interval, this::advanceTick);
    ticks.start();
  }

  /** Calls {@code listener}, which must not block, with the id of each worker that stalls. */
  public Membership.Subscription addStallListener(Consumer<String> listener) {
    listeners.add(listener);
    return () -> listeners.remove(listener);
  }

  /** Like {@link #addStallListener}, for a silence of twice the minimum stall timeout. */
  public Membership.Subscription addLongStallListener(Consumer<String> listener) {
    longStallListeners.add(listener);
    return () -> longStallListeners.remove(listener);
  }

  /** Returns whether a worker has stalled, and has neither answered nor been disconnected since. */
  public boolean isStalled(String nodeId) {
    return pings.isStalled(nodeId);
  }

  public long getStallCount() {
    return pings.getStallCount();
  }

  @Override
  public void close() {
    ticks.close();
  }

  private void advanceTick() {
    if (listeners.isEmpty() && longStallListeners.isEmpty()) {
      pings.decayDelays();
      return;
    }
    // A tick passes only while this coordinator could have received replies.
    Futures.await(transport.call(transport.getNodeId(), new Ping()), failureTimeout);
    pings.advanceTick().ifPresent(this::reportStall);
    pings
        .pollLongStall()
        .ifPresent(nodeId -> longStallListeners.forEach(listener -> listener.accept(nodeId)));
    if (pings.arePingsDue()) {
      List<String> nodeIds =
          membership.getUpWorkers().stream()
              .map(WorkerStatus::getNodeId)
              .filter(pings::tryStartPing)
              .toList();
      transport
          .callAll(nodeIds, new Ping())
          .forEach(
              (nodeId, reply) -> {
                var _ = reply.whenComplete((_, _) -> pings.endPing(nodeId));
              });
    }
  }

  private void reportStall(String nodeId) {
    LOG.warn("worker {} has stalled; queries avoid it until it answers", nodeId);
    listeners.forEach(listener -> listener.accept(nodeId));
  }
}
