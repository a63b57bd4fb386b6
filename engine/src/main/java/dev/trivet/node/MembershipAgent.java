package dev.trivet.node;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.TrivetException;
import dev.trivet.exchange.ExchangeService;
import dev.trivet.io.Futures;
import dev.trivet.io.control.NodeRates;
import dev.trivet.io.disk.DiskWatchdog;
import dev.trivet.io.network.Transport;
import dev.trivet.node.NodeMessages.AnnounceShutdown;
import dev.trivet.node.NodeMessages.CalibrateWorker;
import dev.trivet.node.NodeMessages.Heartbeat;
import dev.trivet.node.NodeMessages.HeartbeatReply;
import dev.trivet.node.NodeMessages.SetAddresses;
import dev.trivet.node.NodeMessages.SetCaughtUp;
import dev.trivet.node.NodeMessages.WorkerDescription;
import dev.trivet.plan.Routing;
import dev.trivet.storage.file.HistoryFile;
import dev.trivet.storage.repair.RoundFence;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A worker's side of membership: heartbeats to every coordinator, addresses, and calibration. */
public final class MembershipAgent implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MembershipAgent.class);

  /** A multiple of the idle interval, so that the first idle heartbeat announces the gap. */
  private static final int QUIET_INTERVALS_UNTIL_IDLE = Heartbeat.IDLE_INTERVAL_COUNT;

  private static final int DISK_STALL_TIMEOUT_FACTOR = 5;

  /** One sync on a saturated machine takes seconds, however short the failure timeout is. */
  private static final Duration MIN_DISK_STALL_TIMEOUT = Duration.ofSeconds(20);

  private final Node node;
  private final Transport transport;
  private final WorkerDescription description;
  private final RateService rateService;
  private final HistoryFile historyFile;
  private final DiskGuard diskGuard;
  private final Map<String, HeartbeatReply> lastReplies = new ConcurrentHashMap<>();
  private final Map<String, Long> absenceIdsByCoordinator = new ConcurrentHashMap<>();
  private final Set<String> unreachableIds = ConcurrentHashMap.newKeySet();
  private final Map<Long, NodeAddress> addressesByIncarnation = new ConcurrentHashMap<>();
  private final PeriodicTask heartbeats;

  /** Has its own thread, because a system call on a stalled disk must not delay a heartbeat. */
  private final PeriodicTask writabilityChecks;

  private final CarrierWatchdog watchdog;
  private final SlowdownMonitor slowdownMonitor;
  private final List<DiskWatchdog> diskWatchdogs;
  private final AtomicInteger quietIntervalCount = new AtomicInteger();
  private long sequence;
  private long lastLinkBytes;
  private volatile List<String> workerIds = List.of();
  private volatile boolean isCalibrated;
  private volatile boolean caughtUp;
  private volatile boolean isWritable = true;
  private volatile boolean closed;

  /** Starts sending heartbeats, so the worker's other services must be running. */
  public MembershipAgent(
      Node node,
      RateService rateService,
      HistoryFile historyFile,
      DiskGuard diskGuard,
      RoundFence fence,
      ExchangeService exchanges,
      BooleanSupplier hasWritableDisk) {
    this.node = node;
    this.rateService = rateService;
    this.historyFile = historyFile;
    this.diskGuard = diskGuard;
    transport = node.getTransport();
    NodeConfig config = node.getConfig();
    description =
        new WorkerDescription(
            node.getAddress(),
            transport.getIncarnation(),
            config.laneCount(),
            node.getDisks().size(),
            config.memoryBytes(),
            new CrashMarker(config.dataDirectories()).consumeFile());
    watchdog = new CarrierWatchdog(config.timing());
    Duration stallTimeout =
        Collections.max(
            List.of(
                MIN_DISK_STALL_TIMEOUT,
                config.timing().failureTimeout().multipliedBy(DISK_STALL_TIMEOUT_FACTOR)));
    diskWatchdogs =
        node.getDisks().stream()
            .map(disk -> new DiskWatchdog(disk, config.timing().heartbeatInterval(), stallTimeout))
            .toList();
    heartbeats =
        new PeriodicTask("heartbeat", config.timing().heartbeatInterval(), this::sendHeartbeats);
    transport.registerAction(
        SetAddresses.class,
        request -> {
          exchanges.setWindowBudgetBytes(request.minWindowBudgetBytes());
          setAddresses(request);
        });
    transport.registerAction(
        SetCaughtUp.class,
        request -> fence.runInRound(request.roundId(), () -> setCaughtUp(request)));
    transport.register(CalibrateWorker.class, this::calibrateWorker);
    transport.addDisconnectListener(this::acceptDisconnect);
    heartbeats.start();
    writabilityChecks =
        new PeriodicTask(
            "writability-check",
            config.timing().heartbeatInterval(),
            () -> setWritable(hasWritableDisk.getAsBoolean()));
    writabilityChecks.start();
    diskGuard.startChecks(this::triggerHeartbeats, this::reportMissingFiles);
    slowdownMonitor = new SlowdownMonitor(rateService, this::triggerHeartbeats);
  }

  @Override
  public void close() {
    closed = true;
    slowdownMonitor.close();
    writabilityChecks.close();
    heartbeats.close();
    // After a crash the transport is already closed, so these calls fail.
    Futures.awaitQuietly(
        transport
            .callAll(lastReplies.keySet(), new AnnounceShutdown(description.incarnation()))
            .values(),
        node.getConfig().timing().heartbeatInterval());
  }

  private void sendHeartbeats() {
    if (!diskGuard.hasUsableDisk()) {
      return;
    }
    if (watchdog.advanceTick()) {
      LOG.error("omitting a heartbeat, because no carrier thread accepts new work");
      return;
    }
    for (DiskWatchdog diskWatchdog : diskWatchdogs) {
      if (diskWatchdog.advanceTick()) {
        LOG.error(
            "omitting a heartbeat, because disk {} has stalled", diskWatchdog.getDisk().getRoot());
        return;
      }
    }
    sequence++;
    long clusterId = historyFile.getReportedClusterId();
    int quietCount = countQuietIntervals();
    boolean idle = quietCount >= QUIET_INTERVALS_UNTIL_IDLE;
    boolean isDue = !idle || quietCount % Heartbeat.IDLE_INTERVAL_COUNT == 0;
    if (isDue) {
      watchdog.startProbe();
    }
    NodeRates rates = null;
    for (String coordinatorId : node.getConfig().getCoordinatorIds()) {
      HeartbeatReply lastReply = lastReplies.get(coordinatorId);
      if (isDue || lastReply == null) {
        if (rates == null && isCalibrated) {
          rates = rateService.updateRates();
        }
        var _ =
            transport
                .call(
                    coordinatorId,
                    new Heartbeat(
                        description,
                        clusterId,
                        sequence,
                        rates,
                        caughtUp && diskGuard.isRecorded(),
                        isWritable,
                        idle,
                        lastReply))
                .thenAccept(reply -> acceptReply(coordinatorId, reply));
      }
    }
  }

  /** Returns the intervals since this worker last moved rows or had news for the coordinators. */
  private int countQuietIntervals() {
    long linkBytes = transport.getLink().getUsage().bytes();
    if (linkBytes != lastLinkBytes) {
      lastLinkBytes = linkBytes;
      quietIntervalCount.set(0);
    }
    return quietIntervalCount.getAndIncrement();
  }

  /** Leaves the state {@code ready}, which makes the leader read this worker's inventory. */
  private void reportMissingFiles() {
    caughtUp = false;
    triggerHeartbeats();
  }

  private void setWritable(boolean newValue) {
    if (isWritable != newValue) {
      isWritable = newValue;
      triggerHeartbeats();
    }
  }

  private void triggerHeartbeats() {
    quietIntervalCount.set(0);
    heartbeats.trigger();
  }

  /** Logs only the first failure of each outage, because every heartbeat dials again. */
  private void acceptDisconnect(String nodeId, TrivetException error) {
    lastReplies.remove(nodeId);
    if (!closed
        && node.getConfig().getCoordinatorIds().contains(nodeId)
        && unreachableIds.add(nodeId)) {
      LOG.warn(
          "{}; retrying. If it runs, compare both nodes' secret_file and tls", error.getMessage());
    }
  }

  private void acceptReply(String coordinatorId, HeartbeatReply reply) {
    if (unreachableIds.remove(coordinatorId)) {
      LOG.info("connected to {}", coordinatorId);
    }
    boolean wasAbsent =
        reply.absenceId() != 0
            && !Objects.equals(
                absenceIdsByCoordinator.put(coordinatorId, reply.absenceId()), reply.absenceId());
    if (wasAbsent) {
      caughtUp = false;
    }
    if (lastReplies.put(coordinatorId, reply) == null || wasAbsent) {
      // The coordinator admits this worker only after a reply has been echoed.
      triggerHeartbeats();
    }
  }

  private void setAddresses(SetAddresses request) {
    historyFile.confirmCluster();
    diskGuard.confirmCluster();
    for (WorkerDescription worker : request.workers()) {
      NodeAddress address = worker.address();
      if (!address.nodeId().equals(transport.getNodeId())) {
        addressesByIncarnation.put(worker.incarnation(), address);
        transport.setAddress(address.nodeId(), address.toSocketAddress());
        long connectedIncarnation = transport.getPeerIncarnation(address.nodeId());
        if (!addressesByIncarnation.getOrDefault(connectedIncarnation, address).equals(address)) {
          transport.disconnect(address.nodeId(), "another process has its node_id");
        }
      }
    }
    workerIds = request.workers().stream().map(worker -> worker.address().nodeId()).toList();
  }

  private void setCaughtUp(SetCaughtUp request) {
    caughtUp = request.caughtUp();
    diskGuard.triggerCheck();
    triggerHeartbeats();
  }

  private synchronized NodeRates calibrateWorker(CalibrateWorker request) {
    if (!isCalibrated || request.repeat()) {
      rateService.calibrate(request.peerNodeId());
      isCalibrated = true;
      triggerHeartbeats();
      // After calibration, whose CPU measurement the handshakes would disturb.
      if (Routing.hasFullMesh(workerIds.size(), description.laneCount())) {
        transport.connectMesh(workerIds);
      }
    }
    return requireNonNull(rateService.updateRates());
  }
}
