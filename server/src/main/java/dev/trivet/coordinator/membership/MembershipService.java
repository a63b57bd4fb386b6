package dev.trivet.coordinator.membership;

import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.Sizing;
import dev.trivet.io.control.NodeRates;
import dev.trivet.io.network.Transport;
import dev.trivet.node.NodeAddress;
import dev.trivet.node.NodeConfig;
import dev.trivet.node.NodeMessages.CalibrateWorker;
import dev.trivet.node.NodeMessages.Heartbeat;
import dev.trivet.node.NodeMessages.MeasureRates;
import dev.trivet.node.NodeMessages.Ping;
import dev.trivet.node.NodeMessages.SetAddresses;
import dev.trivet.node.NodeMessages.WorkerDescription;
import dev.trivet.node.PeriodicTask;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Drives the {@link HeartbeatMonitor}, and admits workers: addresses and calibration. */
public final class MembershipService implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MembershipService.class);
  private static final Duration CALIBRATION_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration DEGRADATION_CHECK_INTERVAL = Duration.ofMillis(250);

  /** Workers that start together are admitted together, unless none connects for this long. */
  private static final int BATCH_TICK_COUNT = 3;

  /** Exceeds the failure timeouts for which any coordinator can list a process that has ended. */
  private static final int ADDRESS_REPEAT_TIMEOUT_COUNT = 6;

  private final Transport transport;
  private final NodeConfig.Timing timing;
  private final int workerCount;
  private final HeartbeatMonitor monitor;
  private final PeriodicTask ticks;
  private final PeriodicTask admissions;
  private final PeriodicTask degradationChecks;
  private final Set<WorkerDescription> calibrating = ConcurrentHashMap.newKeySet();
  private final Map<String, NodeAddress> sentAddresses = new HashMap<>();
  private long remainingRepeatCount;
  private boolean hasAdmitted;
  private volatile boolean closed;

  /** Starts accepting heartbeats from a cluster of {@code workerCount} workers. */
  public MembershipService(Transport transport, NodeConfig.Timing timing, int workerCount) {
    this.transport = transport;
    this.timing = timing;
    this.workerCount = workerCount;
    ticks = new PeriodicTask("failure-detector", timing.heartbeatInterval(), this::advanceTick);
    admissions = new PeriodicTask("admission", timing.heartbeatInterval(), this::admitWorkers);
    monitor =
        new HeartbeatMonitor(transport, timing, workerCount, admissions::trigger, System::nanoTime);
    degradationChecks =
        new PeriodicTask(
            "degradation-detector",
            DEGRADATION_CHECK_INTERVAL,
            monitor.getDegradationDetector()::updateVerdicts);
    transport.addDisconnectListener(
        (nodeId, error) -> {
          if (!closed) {
            monitor.acceptDisconnect(nodeId, error.getMessage());
          }
        });
    transport.registerOnEventLoop(Heartbeat.class, monitor::acceptHeartbeat);
    transport.registerAction(MeasureRates.class, _ -> measureRates());
    ticks.start();
    admissions.start();
    degradationChecks.start();
  }

  public Membership getMembership() {
    return monitor;
  }

  /** Has all workers measure their rates again. Other coordinators learn them by heartbeat. */
  public void measureRates() {
    List<WorkerDescription> workers = monitor.getConnectedWorkers();
    Futures.awaitQuietly(
        workers.stream().map(worker -> calibrateWorker(worker, workers, true)).toList(),
        CALIBRATION_TIMEOUT);
  }

  @Override
  public void close() {
    closed = true;
    ticks.close();
    admissions.close();
    degradationChecks.close();
  }

  private void advanceTick() {
    Futures.await(transport.call(transport.getNodeId(), new Ping()), timing.failureTimeout());
    monitor.advanceTick();
  }

  private void admitWorkers() {
    List<WorkerDescription> pending = new ArrayList<>(monitor.getUnadmittedWorkers());
    pending.removeAll(calibrating);
    List<WorkerDescription> connected = monitor.getConnectedWorkers();
    boolean isStarting =
        !hasAdmitted
            && connected.size() < workerCount
            && monitor.getTicksSinceLastConnect() < BATCH_TICK_COUNT;
    if (pending.isEmpty() || isStarting) {
      if (remainingRepeatCount > 0) {
        remainingRepeatCount--;
        distributeAddresses(connected);
      }
      return;
    }
    hasAdmitted = true;
    distributeAddresses(connected);
    for (WorkerDescription worker : pending) {
      calibrating.add(worker);
      var _ =
          calibrateWorker(worker, connected, false)
              .whenComplete((_, _) -> calibrating.remove(worker));
    }
  }

  private void distributeAddresses(List<WorkerDescription> workers) {
    List<NodeAddress> addresses = workers.stream().map(WorkerDescription::address).toList();
    long minWindowBudgetBytes =
        workers.stream()
            .map(worker -> new Sizing(worker.memoryBytes(), worker.laneCount()))
            .mapToLong(Sizing::getExchangeWindowBudgetBytes)
            .min()
            .orElse(0);
    for (NodeAddress address : addresses) {
      transport.setAddress(address.nodeId(), address.toSocketAddress());
      NodeAddress previous = sentAddresses.put(address.nodeId(), address);
      if (previous != null && !previous.equals(address)) {
        // Another coordinator may still send the previous address.
        remainingRepeatCount =
            ADDRESS_REPEAT_TIMEOUT_COUNT
                * timing.failureTimeout().dividedBy(timing.heartbeatInterval());
      }
    }
    List<String> nodeIds = addresses.stream().map(NodeAddress::nodeId).toList();
    // A worker that fails here is found by the monitor, and admitted again when it returns.
    Futures.awaitQuietly(
        transport.callAll(nodeIds, new SetAddresses(workers, minWindowBudgetBytes)).values(),
        timing.failureTimeout());
  }

  /** Each worker probes its link against the next one, so no link carries two probes. */
  private CompletableFuture<Void> calibrateWorker(
      WorkerDescription worker, List<WorkerDescription> workers, boolean repeat) {
    String nodeId = worker.address().nodeId();
    WorkerDescription peer = workers.get((workers.indexOf(worker) + 1) % workers.size());
    CompletableFuture<NodeRates> rates =
        transport.call(nodeId, new CalibrateWorker(peer.address().nodeId(), repeat));
    return rates
        .orTimeout(CALIBRATION_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
        .whenComplete((_, error) -> logFailure(worker, error))
        .thenAccept(measured -> monitor.admitWorker(worker, measured));
  }

  private static void logFailure(WorkerDescription worker, @Nullable Throwable error) {
    if (error != null) {
      LOG.warn(
          "could not calibrate worker {}: {}",
          worker.address().nodeId(),
          TrivetException.from(error).getMessage());
    }
  }
}
