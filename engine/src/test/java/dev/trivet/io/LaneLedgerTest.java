package dev.trivet.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The events have simulated times. */
class LaneLedgerTest {
  private static final int LANE_COUNT = 4;
  private static final long SECOND_NANOS = 1_000_000_000;

  private final LaneLedger ledger = new LaneLedger();
  private final AtomicLong saturatedNanos = new AtomicLong();

  @BeforeEach
  void startLedger() {
    ledger.startCounting(LANE_COUNT, saturatedNanos::get, 0);
  }

  @Test
  void chargesNoWaitWhileAllLanesRun() {
    for (int count = 0; count < LANE_COUNT; count++) {
      addThread(ledger.probe, null);
      addThread(ledger.probe, Wait.DISK);
      addThread(ledger.probe, Wait.CORE);
    }
    assertThat(createReport(1).probe().seconds()).isEqualTo(Map.of(LaneState.PREEMPTED, 4.0));
  }

  @Test
  void dividesRunningTimeByCpuTime() {
    addThread(ledger.build, null).removeThread(SECOND_NANOS / 4, SECOND_NANOS);
    LaneReport report = createReport(2);
    assertThat(report.build().seconds())
        .isEqualTo(
            Map.of(
                LaneState.COMPUTING, 0.25,
                LaneState.PREEMPTED, 0.75,
                LaneState.SERIAL, 3.0,
                LaneState.OTHER, 4.0));
    assertThat(report.buildFinishSeconds()).isEqualTo(1);
  }

  @Test
  void givesIdleLanesToTheThreadsThatLackAResource() {
    addThread(ledger.build, null);
    addThread(ledger.build, Wait.DISK);
    addThread(ledger.build, Wait.CREDITS.withPeer("a"));
    addThread(ledger.build, Wait.CREDITS.withPeer("a"));
    addThread(ledger.build, Wait.INPUT);
    addThread(ledger.probe, Wait.BUILD);
    addThread(ledger.probe, Wait.LOCAL_THREAD);
    LaneReport report = createReport(1);
    assertThat(report.build().seconds())
        .isEqualTo(Map.of(LaneState.PREEMPTED, 1.0, LaneState.DISK, 1.0, LaneState.CREDITS, 2.0));
    assertThat(report.probe().seconds()).isEmpty();
    assertThat(report.peerWaits()).isEqualTo(Map.of("a", LaneTimes.of(LaneState.CREDITS, 2)));
  }

  @Test
  void chargesAProbeForABuildOnlyWhileTheBuildersWaitForNothing() {
    LaneLedger.Entry builder = addThread(ledger.build, Wait.INPUT);
    addThread(ledger.probe, Wait.BUILD);
    addThread(ledger.probe, Wait.INPUT);
    var _ = builder.changeState(ledger.build, null, 0, SECOND_NANOS);
    LaneReport report = createReport(2);
    assertThat(report.build().getSeconds(LaneState.INPUT)).isEqualTo(4);
    assertThat(report.probe().seconds()).isEqualTo(Map.of(LaneState.BUILD, 3.0));
  }

  @Test
  void chargesTheWakerUntilTheThreadIsRunnable() {
    LaneLedger.Entry entry = ledger.addThread(Thread.currentThread());
    long version = entry.changeState(ledger.probe, Wait.REPLY, 0, 0);
    entry.changeWait(version, Wait.CORE, "a", SECOND_NANOS);
    var _ = entry.changeState(ledger.probe, Wait.DISK, 0, 2 * SECOND_NANOS);
    entry.changeWait(version, Wait.CORE, "late", 2 * SECOND_NANOS);
    LaneReport report = createReport(3);
    assertThat(report.probe().seconds())
        .isEqualTo(
            Map.of(
                LaneState.REPLY,
                4.0,
                LaneState.CORE,
                1.0,
                LaneState.SERIAL,
                3.0,
                LaneState.DISK,
                4.0));
    assertThat(report.peerWaits()).isEqualTo(Map.of("a", LaneTimes.of(LaneState.REPLY, 4)));
  }

  @Test
  void chargesNoPeerWhileTheOwnLinkIsSaturated() {
    addThread(ledger.probe, Wait.CREDITS.withPeer("a"));
    addThread(ledger.probe, Wait.DISK);
    saturatedNanos.set(SECOND_NANOS * 3 / 4);
    LaneReport report = createReport(1);
    assertThat(report.probe().seconds())
        .isEqualTo(Map.of(LaneState.LINK, 1.5, LaneState.CREDITS, 0.5, LaneState.DISK, 2.0));
    assertThat(report.peerWaits()).isEqualTo(Map.of("a", LaneTimes.of(LaneState.CREDITS, 0.5)));
  }

  @Test
  void givesNoLaneToAThreadThatWaitsForAMonitor() {
    Object monitor = new Object();
    synchronized (monitor) {
      Thread thread =
          Thread.startVirtualThread(
              () -> {
                synchronized (monitor) {
                  monitor.notifyAll();
                }
              });
      while (thread.getState() != Thread.State.BLOCKED) {
        Thread.onSpinWait();
      }
      var _ = ledger.addThread(thread).changeState(ledger.probe, null, 0, 0);
      addThread(ledger.probe, Wait.SPILL);
      assertThat(createReport(1).probe().seconds()).isEqualTo(Map.of(LaneState.SPILL, 4.0));
    }
  }

  @Test
  void reportsOnlyThePeersWithTheLongestWaits() {
    LaneLedger.Entry entry = ledger.addThread(Thread.currentThread());
    for (long peer = 0; peer < 100; peer++) {
      var _ = entry.changeState(ledger.probe, Wait.REPLY.withPeer("w" + peer), 0, peer * peer);
    }
    assertThat(ledger.createReport(100 * 100).peerWaits())
        .containsOnlyKeys("w94", "w95", "w96", "w97", "w98", "w99");
  }

  @Test
  void accountsForEveryLaneUnderRandomEvents() {
    Random random = new Random(1);
    List<LaneLedger.Entry> entries = new ArrayList<>();
    while (entries.size() < 9) {
      entries.add(ledger.addThread(Thread.currentThread()));
    }
    long nowNanos = 0;
    for (int step = 0; step < 20_000; step++) {
      nowNanos += random.nextInt(500_000);
      saturatedNanos.addAndGet(random.nextInt(300_000));
      LaneState state = LaneState.values()[random.nextInt(LaneState.values().length)];
      Wait wait = state.compareTo(LaneState.CORE) < 0 ? null : new Wait(state, "w" + step % 3);
      long eventNanos = nowNanos - random.nextInt(1000);
      var _ =
          entries
              .get(random.nextInt(entries.size()))
              .changeState(
                  random.nextBoolean() ? ledger.build : ledger.probe,
                  wait,
                  random.nextInt(200_000),
                  eventNanos);
    }
    LaneReport report = ledger.createReport(nowNanos);
    assertThat(report.build().add(report.probe()).sumSeconds())
        .isCloseTo(LANE_COUNT * (nowNanos / 1e9), within(1e-6));
  }

  @Test
  void chargesTheCauseOfAFutureToItsDependents() {
    LaneLedger realLedger = new LaneLedger();
    realLedger.startCounting(1, () -> 0, System.nanoTime());
    CompletableFuture<Integer> reply = Wait.REPLY.withPeer("a").createFuture();
    CompletableFuture<Integer> result =
        new WorkMeter(realLedger.build)
            .callTask(() -> Futures.supplyAsync(() -> Futures.await(reply.thenApply(x -> x + 1))));
    while (realLedger.createReport(System.nanoTime()).peerWaits().isEmpty()) {
      Thread.onSpinWait();
    }
    reply.complete(1);
    assertThat(Futures.await(result)).isEqualTo(2);
    LaneReport report = realLedger.createReport(System.nanoTime());
    assertThat(report.peerWaits()).containsOnlyKeys("a");
    assertThat(report.build().getSeconds(LaneState.REPLY)).isPositive();
  }

  private LaneLedger.Entry addThread(LaneLedger.Phase phase, @Nullable Wait wait) {
    LaneLedger.Entry entry = ledger.addThread(Thread.currentThread());
    var _ = entry.changeState(phase, wait, 0, 0);
    return entry;
  }

  private LaneReport createReport(int seconds) {
    return ledger.createReport(seconds * SECOND_NANOS);
  }
}
