package dev.trivet.coordinator.membership;

import dev.trivet.coordinator.membership.WorkerEntry.Phase;
import dev.trivet.io.Futures;
import dev.trivet.io.control.NodeRates;
import dev.trivet.io.control.NodeResource;
import dev.trivet.io.network.CongestionTimeout;
import dev.trivet.io.network.Transport;
import dev.trivet.node.NodeConfig;
import dev.trivet.node.NodeMessages.Heartbeat;
import dev.trivet.node.NodeMessages.HeartbeatReply;
import dev.trivet.node.NodeMessages.WorkerDescription;
import dev.trivet.storage.table.CatalogHistory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The failure detector. A closed connection or a new incarnation ends a worker at once. Silence is
 * measured in ticks and not in time, and a tick passes only while this coordinator could have
 * received heartbeats, so its own stalls never count against a worker.
 *
 * <p>A worker is alive as of the tick that it echoes, which detects a cut in either direction.
 */
final class HeartbeatMonitor implements Membership {
  private static final Logger LOG = LoggerFactory.getLogger(HeartbeatMonitor.class);
  private static final int MAX_SUSPECT_TIMEOUTS = 16;
  private static final int READMISSION_TICK_COUNT = 3;

  /** An echo is one interval old when it arrives, and two when the next one does. */
  private static final int USUAL_ECHO_AGE_TICKS = 2;

  private final Transport transport;
  private final long timeoutTicks;
  private final CongestionTimeout silenceTimeout;
  private final Runnable onChange;
  private final Map<String, WorkerEntry> workers = new TreeMap<>();
  private final List<Consumer<WorkerStatus>> failureListeners = new CopyOnWriteArrayList<>();
  private final Set<Consumer<WorkerStatus>> degradationListeners = ConcurrentHashMap.newKeySet();
  private final DegradationDetector degradationDetector;

  private final Duration failureTimeout;
  private final AtomicLong declaredFailureCount = new AtomicLong();
  private OptionalLong clusterId = OptionalLong.empty();
  private final LongSupplier getNanoTime;
  private ObjLongConsumer<String> echoListener = (_, _) -> {};
  private long lastActiveNanos;
  private long tick;
  private int workerCount;
  private int admittedCount;
  private long unstableUntilTick = READMISSION_TICK_COUNT;
  private long lastConnectTick;

  /** After a wait in which no worker returned, the calls that follow it closely do not wait. */
  private long lossConfirmedUntilTick;

  /**
   * Creates a monitor that calls {@code onChange}, which must not block, on each new connection.
   */
  HeartbeatMonitor(
      Transport transport,
      NodeConfig.Timing timing,
      int workerCount,
      Runnable onChange,
      LongSupplier getNanoTime) {
    this.getNanoTime = getNanoTime;
    lastActiveNanos = getNanoTime.getAsLong();
    this.workerCount = workerCount;
    this.transport = transport;
    this.onChange = onChange;
    failureTimeout = timing.failureTimeout();
    timeoutTicks = timing.failureTimeout().dividedBy(timing.heartbeatInterval());
    silenceTimeout = new CongestionTimeout(timeoutTicks);
    degradationDetector =
        new DegradationDetector(
            this::listWorkersWithOwnRates,
            new RateProber((nodeId, request) -> transport.call(nodeId, request)),
            this::setDegraded,
            getNanoTime);
  }

  @Override
  public synchronized void awaitStableView() {
    long deadlineNanos =
        System.nanoTime() + failureTimeout.toNanos() / (tick > timeoutTicks ? 2 : 1);
    try {
      while (isViewUnstable()
          && tick >= lossConfirmedUntilTick
          && deadlineNanos - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
      }
    } catch (InterruptedException e) {
      throw Futures.restoreInterrupt(e);
    }
    lossConfirmedUntilTick = isViewUnstable() ? tick + READMISSION_TICK_COUNT : 0;
  }

  @Override
  public synchronized void setMembers(int memberCount, Predicate<String> isUsed) {
    workerCount = memberCount;
    workers.values().removeIf(entry -> !entry.isConnected() && !isUsed.test(entry.getNodeId()));
  }

  @Override
  public synchronized void setClusterId(long newClusterId) {
    clusterId = OptionalLong.of(newClusterId);
    workers.values().stream()
        .filter(entry -> entry.isConnected() && !entry.isVerified())
        .forEach(this::verifyCluster);
  }

  @Override
  public synchronized List<WorkerDescription> getUnidentifiedWorkers() {
    return describeWorkers(WorkerEntry::isUnidentified);
  }

  @Override
  public synchronized void identifyWorker(WorkerDescription worker, boolean isForeign) {
    WorkerEntry entry = workers.get(worker.address().nodeId());
    if (entry == null || !entry.description.equals(worker) || !entry.isUnidentified()) {
      return;
    }
    if (!isForeign) {
      markConnected(entry);
    } else if (entry.phase != Phase.FOREIGN) {
      entry.phase = Phase.FOREIGN;
      LOG.error(
          "worker {} is not admitted: its data files name no cluster, and differ from the catalog or from their replicas",
          entry.getNodeId());
    }
  }

  @Override
  public synchronized List<WorkerStatus> getWorkers() {
    Map<String, Double> laneShares = getLaneShares();
    return workers.values().stream().map(entry -> createStatus(entry, laneShares)).toList();
  }

  @Override
  public synchronized Optional<WorkerStatus> findWorker(String nodeId) {
    return Optional.ofNullable(workers.get(nodeId)).map(entry -> createStatus(entry, Map.of()));
  }

  @Override
  public synchronized Set<String> getAdmittedIds() {
    return describeWorkers(entry -> entry.phase == Phase.ADMITTED).stream()
        .map(worker -> worker.address().nodeId())
        .collect(Collectors.toSet());
  }

  @Override
  public Subscription addFailureListener(Consumer<WorkerStatus> listener) {
    failureListeners.add(listener);
    return () -> failureListeners.remove(listener);
  }

  @Override
  public synchronized Set<String> getDegradedIds() {
    return selectUpIds(entry -> !entry.degradedResources.isEmpty());
  }

  @Override
  public synchronized Set<String> getAvoidedIds() {
    return selectUpIds(entry -> !entry.degradedResources.isEmpty() || !entry.isWritable);
  }

  private Set<String> selectUpIds(Predicate<WorkerEntry> condition) {
    return workers.values().stream()
        .filter(entry -> condition.test(entry) && entry.getState(tick).isUp())
        .map(WorkerEntry::getNodeId)
        .collect(Collectors.toSet());
  }

  @Override
  public Subscription addDegradationListener(Consumer<WorkerStatus> listener) {
    degradationListeners.add(listener);
    return () -> degradationListeners.remove(listener);
  }

  @Override
  public void refreshLowRates() {
    degradationDetector.requestRefresh();
  }

  @Override
  public synchronized void setEchoListener(ObjLongConsumer<String> listener) {
    echoListener = listener;
  }

  @Override
  public long getDeclaredFailureCount() {
    return declaredFailureCount.get();
  }

  @Override
  public void reportSuspect(String nodeId, String reason) {
    failWorkers(
        entry -> entry.getNodeId().equals(nodeId) && entry.getState(tick).isUp(),
        this::suspectWorker,
        reason);
  }

  void acceptDisconnect(String nodeId, String reason) {
    // A silent worker's connection is closed by this monitor, which is no news about its process.
    failWorkers(
        entry -> entry.getNodeId().equals(nodeId) && entry.isConnected(),
        entry -> entry.phase = Phase.DISCONNECTED,
        reason);
  }

  /** Advances the time by one heartbeat interval. */
  void advanceTick() {
    synchronized (this) {
      detectOwnPause();
      tick++;
      silenceTimeout.advanceTick();
      updateStability();
    }
    List<String> silentIds =
        failWorkers(
            entry -> entry.isConnected() && tick - entry.aliveTick > silenceTimeout.getTicks(),
            entry -> entry.phase = Phase.SILENT,
            "its heartbeats have stopped");
    // Calls have no timeout, so this is what ends those that wait for a frozen worker.
    silentIds.forEach(nodeId -> transport.disconnect(nodeId, "its heartbeats have stopped"));
  }

  HeartbeatReply acceptHeartbeat(Heartbeat heartbeat) {
    WorkerDescription worker = heartbeat.worker();
    String nodeId = worker.address().nodeId();
    if (findWorker(nodeId).filter(old -> old.incarnation() != worker.incarnation()).isPresent()) {
      acceptDisconnect(nodeId, "it has restarted");
    }
    synchronized (this) {
      WorkerEntry entry = workers.get(nodeId);
      if (entry == null || entry.description.incarnation() != worker.incarnation()) {
        Set<NodeResource> degradedResources = entry == null ? Set.of() : entry.degradedResources;
        entry = new WorkerEntry(worker);
        entry.degradedResources = degradedResources;
        // A coordinator's own restart is no absence of the workers that reconnect in time.
        if (workers.put(nodeId, entry) != null || tick > timeoutTicks) {
          entry.recordAbsence();
        }
      }
      entry.copyReport(heartbeat);
      HeartbeatReply echo = heartbeat.lastReply();
      if (echo != null && echo.coordinatorIncarnation() == transport.getIncarnation()) {
        // Skipped intervals age an echo twice: before it is sent, and until the next one.
        int skippedTicks = heartbeat.idle() ? 2 * (Heartbeat.IDLE_INTERVAL_COUNT - 1) : 0;
        acceptEcho(entry, echo.tick() + skippedTicks);
        echoListener.accept(nodeId, echo.nanoTime());
      }
      return new HeartbeatReply(
          transport.getIncarnation(), tick, getNanoTime.getAsLong(), entry.absenceId);
    }
  }

  /** Returns this cluster's workers whose heartbeats make the round trip. */
  synchronized List<WorkerDescription> getConnectedWorkers() {
    return describeWorkers(WorkerEntry::isVerified);
  }

  synchronized List<WorkerDescription> getUnadmittedWorkers() {
    return describeWorkers(entry -> entry.phase == Phase.CONNECTED);
  }

  synchronized long getTicksSinceLastConnect() {
    return tick - lastConnectTick;
  }

  /** Makes a worker usable, unless it has failed or restarted meanwhile. */
  synchronized void admitWorker(WorkerDescription worker, NodeRates rates) {
    WorkerEntry entry = workers.get(worker.address().nodeId());
    if (entry != null && entry.description.equals(worker) && entry.isConnected()) {
      if (entry.phase != Phase.ADMITTED) {
        LOG.info(
            "worker {} is up: {} of {} workers", entry.getNodeId(), admittedCount + 1, workerCount);
      }
      entry.phase = Phase.ADMITTED;
      entry.rates = rates;
    }
    updateStability();
  }

  DegradationDetector getDegradationDetector() {
    return degradationDetector;
  }

  private synchronized List<WorkerStatus> listWorkersWithOwnRates() {
    return workers.values().stream()
        .map(entry -> createStatus(entry, Map.of()))
        .filter(WorkerStatus::isUp)
        .toList();
  }

  private void setDegraded(WorkerStatus worker, NodeResource resource, boolean isDegraded) {
    WorkerStatus status;
    synchronized (this) {
      WorkerEntry entry = workers.get(worker.getNodeId());
      if (entry == null || entry.description.incarnation() != worker.incarnation()) {
        return;
      }
      entry.setDegraded(resource, isDegraded);
      status = createStatus(entry, Map.of());
    }
    if (isDegraded) {
      LOG.warn("worker {} is degraded: its {} is slow", worker.getNodeId(), resource);
      degradationListeners.forEach(listener -> listener.accept(status));
    } else {
      LOG.info("the {} of worker {} has recovered", resource, worker.getNodeId());
    }
  }

  /** Other coordinators may have declared any worker failed while this one was paused. */
  private void detectOwnPause() {
    long nowNanos = getNanoTime.getAsLong();
    if (nowNanos - lastActiveNanos > failureTimeout.toNanos()) {
      workers.values().forEach(WorkerEntry::recordAbsence);
    }
    lastActiveNanos = nowNanos;
  }

  private boolean isViewUnstable() {
    return admittedCount < workerCount && tick < unstableUntilTick;
  }

  /** The loss of most workers at once suggests that the fault is this coordinator's. */
  private void updateStability() {
    admittedCount = describeWorkers(entry -> entry.phase == Phase.ADMITTED).size();
    if (2 * admittedCount < workerCount) {
      unstableUntilTick = tick + READMISSION_TICK_COUNT;
    }
    notifyAll();
  }

  private void acceptEcho(WorkerEntry entry, long echoedTick) {
    if (entry.isConnected() && echoedTick > entry.aliveTick) {
      silenceTimeout.recordReply(tick - entry.aliveTick - USUAL_ECHO_AGE_TICKS);
    }
    entry.aliveTick = Math.max(entry.aliveTick, echoedTick);
    if (!entry.isConnected() && tick - entry.aliveTick < timeoutTicks) {
      verifyCluster(entry);
    }
  }

  private void markConnected(WorkerEntry entry) {
    entry.phase = Phase.CONNECTED;
    lastConnectTick = tick;
    lossConfirmedUntilTick = 0;
    onChange.run();
  }

  private void verifyCluster(WorkerEntry entry) {
    if (entry.clusterId == CatalogHistory.NO_ID
        || clusterId.equals(OptionalLong.of(entry.clusterId))) {
      markConnected(entry);
    } else if (entry.clusterId == CatalogHistory.UNKNOWN_CLUSTER_ID) {
      entry.phase = entry.phase == Phase.FOREIGN ? Phase.FOREIGN : Phase.UNVERIFIED;
    } else if (clusterId.isEmpty()) {
      entry.phase = Phase.UNVERIFIED;
    } else if (entry.phase != Phase.FOREIGN) {
      entry.phase = Phase.FOREIGN;
      LOG.error(
          "worker {} is not admitted: its data directories belong to cluster {}, not {}",
          entry.getNodeId(),
          entry.clusterId,
          clusterId.getAsLong());
    }
  }

  /** Doubles the exclusion of a worker that is reported again soon after its last one ended. */
  private void suspectWorker(WorkerEntry entry) {
    long maxTickCount = MAX_SUSPECT_TIMEOUTS * timeoutTicks;
    boolean isRepeat = tick - entry.suspectUntilTick < maxTickCount;
    entry.suspectTickCount =
        Math.clamp(isRepeat ? 2 * entry.suspectTickCount : 0, 2 * timeoutTicks, maxTickCount);
    entry.suspectUntilTick = tick + entry.suspectTickCount;
  }

  /** Applies {@code transition} to the matching workers, and returns their ids. */
  private List<String> failWorkers(
      Predicate<WorkerEntry> condition, Consumer<WorkerEntry> transition, String reason) {
    List<WorkerStatus> failed = new ArrayList<>();
    synchronized (this) {
      for (WorkerEntry entry : workers.values()) {
        if (condition.test(entry)) {
          failed.add(createStatus(entry, Map.of()));
          transition.accept(entry);
          entry.recordAbsence();
        }
      }
      updateStability();
    }
    // Outside the lock, because listeners take their own.
    for (WorkerStatus status : failed) {
      if (status.isUp()) {
        declaredFailureCount.incrementAndGet();
        LOG.warn("worker {} has failed: {}", status.getNodeId(), reason);
        failureListeners.forEach(listener -> listener.accept(status));
      }
    }
    return failed.stream().map(WorkerStatus::getNodeId).toList();
  }

  private List<WorkerDescription> describeWorkers(Predicate<WorkerEntry> condition) {
    return workers.values().stream().filter(condition).map(entry -> entry.description).toList();
  }

  /**
   * Returns each host's median of cores per lane. Workers of one host draw on the same cores, so
   * differences between them are scheduling noise, or come from calibrating alone after a restart.
   */
  private Map<String, Double> getLaneShares() {
    Map<String, List<Double>> samples = new HashMap<>();
    for (WorkerEntry entry : workers.values()) {
      if (entry.rates != null) {
        samples
            .computeIfAbsent(entry.description.address().host(), _ -> new ArrayList<>())
            .add(entry.rates.coreCount() / entry.description.laneCount());
      }
    }
    Map<String, Double> medians = new HashMap<>();
    samples.forEach(
        (host, shares) -> {
          Collections.sort(shares);
          medians.put(host, shares.get(shares.size() / 2));
        });
    return medians;
  }

  private WorkerStatus createStatus(WorkerEntry entry, Map<String, Double> laneShares) {
    detectOwnPause();
    WorkerDescription worker = entry.description;
    NodeRates rates = entry.rates == null ? new NodeRates(List.of(), 0, 0) : entry.rates;
    Double laneShare = laneShares.get(worker.address().host());
    double runningFraction =
        rates.slowedResources().contains(NodeResource.RUN_TIME) ? rates.runningFraction() : 1;
    return new WorkerStatus(
        worker.address(),
        worker.incarnation(),
        worker.followsCrash(),
        entry.getState(tick),
        worker.laneCount(),
        worker.diskCount(),
        worker.memoryBytes(),
        laneShare == null
            ? rates
            : rates.withCoreCount(laneShare * worker.laneCount() * runningFraction),
        entry.getState(tick).isUp() ? entry.degradedResources : Set.of());
  }
}
