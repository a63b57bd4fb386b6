package dev.trivet.io;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Divides the time of a worker's lanes among the {@link LaneState}s, for one unit of a statement's
 * work. A thread takes part while its {@link WorkMeter} has one of the ledger's {@link Phase}s.
 *
 * <p>There are many more threads than lanes, so their waits cannot be summed. At each instant the
 * running threads get a lane each, and then the runnable ones. The blocked threads of the first
 * {@link Tier} that has any share all other lanes equally. Each tier accumulates the share of one
 * thread, and a thread is charged the increase when its state changes, so an event takes constant
 * time. Times are values of {@link System#nanoTime}.
 */
public final class LaneLedger {
  /** Keeps a coordinator's work linear in the number of workers. */
  private static final int MAX_REPORTED_PEER_COUNT = 6;

  /** Limits the cost of reading what no event reports: the link's state, and contended monitors. */
  private static final long POLL_INTERVAL_NANOS = 200_000;

  private static final int STATE_COUNT = LaneState.values().length;
  private static final Tier[] TIERS = Tier.values();

  /** In the order in which threads claim lanes: a wait that others depend on comes before them. */
  private enum Tier {
    RUNNING,
    RUNNABLE,
    /** The thread has work, and lacks a resource. */
    RESOURCE,
    BUILD_INPUT,
    BUILD,
    PROBE_INPUT,
    FINISHED,
    /** Claims no lane. */
    LOCAL_THREAD
  }

  /** The builds or the probes. */
  public final class Phase {
    /** Until {@link #getTimes}, PREEMPTED has all the time of running threads. */
    private final double[] stateNanos = new double[STATE_COUNT];

    private long cpuNanos;
    private long finishNanos;

    private Phase() {}

    LaneLedger getLedger() {
      return LaneLedger.this;
    }

    private LaneTimes getTimes() {
      double[] nanos = stateNanos.clone();
      double computingNanos = Math.min((double) cpuNanos, nanos[LaneState.PREEMPTED.ordinal()]);
      nanos[LaneState.COMPUTING.ordinal()] = computingNanos;
      nanos[LaneState.PREEMPTED.ordinal()] -= computingNanos;
      return LaneTimes.ofNanos(nanos);
    }
  }

  /** One thread. The ledger's lock guards its fields. */
  final class Entry {
    private final Thread thread;
    private Phase phase = probe;
    private LaneState state = LaneState.SERIAL;
    private @Nullable String peerId;
    private Tier tier = Tier.LOCAL_THREAD;
    private double chargedShareNanos;
    private double chargedLinkShareNanos;
    private boolean isActive;
    private long version;

    private Entry(Thread thread) {
      this.thread = thread;
      entries.add(this);
    }

    LaneLedger getLedger() {
      return LaneLedger.this;
    }

    /**
     * Records that the thread runs, or with a {@code wait} that it blocks. Returns the version for
     * {@link #changeWait}.
     *
     * @param cpuNanos the thread's CPU time since the previous call
     */
    long changeState(Phase newPhase, @Nullable Wait wait, long cpuNanos, long nowNanos) {
      synchronized (LaneLedger.this) {
        advanceTime(nowNanos);
        chargeShare();
        phase.cpuNanos += cpuNanos;
        if (isActive) {
          phase.finishNanos = lastEventNanos - startNanos;
          activeEntries.remove(this);
        }
        isActive = wait == null;
        if (isActive) {
          activeEntries.add(this);
          lastActivePhase = newPhase;
        }
        phase = newPhase;
        setWait(wait);
        return ++version;
      }
    }

    /**
     * Changes the cause of a wait from any thread, unless it has ended.
     *
     * @param wakerId is charged for the wait so far, if that names no peer
     */
    void changeWait(long waitVersion, Wait wait, @Nullable String wakerId, long nowNanos) {
      synchronized (LaneLedger.this) {
        if (version == waitVersion && state != wait.state()) {
          advanceTime(nowNanos);
          peerId = peerId == null && tier != Tier.RUNNABLE ? wakerId : peerId;
          chargeShare();
          setWait(wait);
        }
      }
    }

    void removeThread(long cpuNanos, long nowNanos) {
      synchronized (LaneLedger.this) {
        var _ = changeState(phase, Wait.LOCAL_THREAD, cpuNanos, nowNanos);
        entries.remove(this);
      }
    }

    private void setWait(@Nullable Wait wait) {
      threadCounts[tier.ordinal()]--;
      state = wait == null ? LaneState.PREEMPTED : wait.state();
      peerId = wait == null ? null : wait.peerId();
      tier = findTier();
      threadCounts[tier.ordinal()]++;
      chargedShareNanos = shareNanos[tier.ordinal()];
      chargedLinkShareNanos = linkShareNanos[tier.ordinal()];
    }

    private Tier findTier() {
      return switch (state) {
        case COMPUTING, PREEMPTED -> Tier.RUNNING;
        case CORE -> Tier.RUNNABLE;
        case DISK, SPILL, MEMORY, LINK, CREDITS, REPLY -> Tier.RESOURCE;
        case INPUT -> phase.equals(build) ? Tier.BUILD_INPUT : Tier.PROBE_INPUT;
        case BUILD -> Tier.BUILD;
        case FINISHED -> Tier.FINISHED;
        case SERIAL, OTHER -> Tier.LOCAL_THREAD;
      };
    }

    private void chargeShare() {
      double nanos = shareNanos[tier.ordinal()] - chargedShareNanos;
      double linkNanos =
          state.dependsOnLink() ? linkShareNanos[tier.ordinal()] - chargedLinkShareNanos : 0;
      chargedShareNanos = shareNanos[tier.ordinal()];
      chargedLinkShareNanos = linkShareNanos[tier.ordinal()];
      phase.stateNanos[LaneState.LINK.ordinal()] += linkNanos;
      phase.stateNanos[state.ordinal()] += nanos - linkNanos;
      if (peerId != null && nanos > linkNanos) {
        peerNanos.computeIfAbsent(peerId, _ -> new double[STATE_COUNT])[state.ordinal()] +=
            nanos - linkNanos;
      }
    }

    /** An active thread that is not runnable waits for a monitor, and so for another thread. */
    private void pollThreadState() {
      boolean isRunning = thread.getState() == Thread.State.RUNNABLE;
      if (isRunning != (tier == Tier.RUNNING)) {
        chargeShare();
        setWait(isRunning ? null : Wait.LOCAL_THREAD);
      }
    }
  }

  /** The work that ends in a hash table or a runtime filter. */
  public final Phase build = new Phase();

  /** All other work. */
  public final Phase probe = new Phase();

  private final Set<Entry> entries = new HashSet<>();

  /** The threads that have not announced a wait. */
  private final List<Entry> activeEntries = new ArrayList<>();

  private final int[] threadCounts = new int[TIERS.length];

  /** For each tier, the lane time of a thread that has been in it since the start. */
  private final double[] shareNanos = new double[TIERS.length];

  /** The part of {@link #shareNanos} during which the link was saturated. */
  private final double[] linkShareNanos = new double[TIERS.length];

  private final Map<String, double[]> peerNanos = new HashMap<>();
  private int laneCount;
  private LongSupplier readSaturatedNanos = () -> 0;
  private Phase lastActivePhase = probe;
  private long startNanos;
  private long lastEventNanos;
  private long lastPollNanos;
  private long lastSaturatedNanos;
  private double saturatedFraction;

  /**
   * Starts to count, before any thread takes part.
   *
   * @param readSaturatedNanos returns the total time for which the worker's link was saturated
   */
  public synchronized void startCounting(
      int laneCount, LongSupplier readSaturatedNanos, long nowNanos) {
    this.laneCount = laneCount;
    this.readSaturatedNanos = readSaturatedNanos;
    startNanos = nowNanos;
    lastEventNanos = nowNanos;
    lastPollNanos = nowNanos;
    lastSaturatedNanos = readSaturatedNanos.getAsLong();
  }

  public synchronized LaneReport createReport(long nowNanos) {
    advanceTime(nowNanos);
    entries.forEach(Entry::chargeShare);
    return new LaneReport(
        laneCount,
        build.getTimes(),
        probe.getTimes(),
        build.finishNanos / 1e9,
        probe.finishNanos / 1e9,
        peerNanos.entrySet().stream()
            .sorted(Comparator.comparingDouble(peer -> -Arrays.stream(peer.getValue()).sum()))
            .limit(MAX_REPORTED_PEER_COUNT)
            .collect(
                Collectors.toMap(Map.Entry::getKey, peer -> LaneTimes.ofNanos(peer.getValue()))));
  }

  synchronized Entry addThread(Thread thread) {
    threadCounts[Tier.LOCAL_THREAD.ordinal()]++;
    return new Entry(thread);
  }

  /** Assigns the lanes for the time since the last event. */
  private void advanceTime(long nowNanos) {
    // Threads read the clock before they take the lock, so events can arrive out of order.
    long intervalNanos = nowNanos - lastEventNanos;
    if (intervalNanos <= 0) {
      return;
    }
    lastEventNanos = nowNanos;
    if (nowNanos - lastPollNanos >= POLL_INTERVAL_NANOS) {
      pollStates();
    }
    int idleCount = laneCount;
    for (Tier tier : TIERS) {
      int threadCount = threadCounts[tier.ordinal()];
      if (idleCount > 0 && threadCount > 0 && tier != Tier.LOCAL_THREAD) {
        boolean isBlocked = tier.compareTo(Tier.RUNNABLE) > 0;
        int claimedCount = isBlocked ? idleCount : Math.min(idleCount, threadCount);
        double nanos = (double) intervalNanos * claimedCount / threadCount;
        shareNanos[tier.ordinal()] += nanos;
        linkShareNanos[tier.ordinal()] += nanos * saturatedFraction;
        idleCount -= claimedCount;
      }
    }
    LaneState idleState = idleCount < laneCount ? LaneState.SERIAL : LaneState.OTHER;
    lastActivePhase.stateNanos[idleState.ordinal()] += (double) intervalNanos * idleCount;
  }

  /** What holds at the end of an interval stands for all of it. */
  private void pollStates() {
    activeEntries.forEach(Entry::pollThreadState);
    long saturatedNanos = readSaturatedNanos.getAsLong();
    saturatedFraction =
        Math.clamp(
            (double) (saturatedNanos - lastSaturatedNanos) / (lastEventNanos - lastPollNanos),
            0,
            1);
    lastSaturatedNanos = saturatedNanos;
    lastPollNanos = lastEventNanos;
  }
}
