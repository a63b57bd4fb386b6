package dev.trivet.io.control;

import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.io.cpu.CpuMeter;
import dev.trivet.io.cpu.RunTimeMeter;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.disk.DiskRates;
import dev.trivet.io.network.Transport;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Measures a node's rates with about a second of real work. */
public final class RateCalibrator {
  private static final long CPU_INTERVAL_MILLIS = 500;

  private final Transport transport;
  private final List<Disk> disks;
  private final Clock clock;
  private final int laneCount;

  /** Creates a calibrator, and answers the link probes of other nodes from now on. */
  public RateCalibrator(Transport transport, List<Disk> disks, Clock clock, int laneCount) {
    this.transport = transport;
    this.disks = disks;
    this.clock = clock;
    this.laneCount = laneCount;
    transport.registerOnEventLoop(LinkCalibrator.Probe.class, _ -> clock.getNanoTime());
  }

  /**
   * Measures all rates. Run it on all nodes at once, so that a shared host shows each node's true
   * share of CPU, and give each a different peer. A lone worker names itself.
   */
  public synchronized NodeRates measureRates(String peerNodeId) {
    double coreCount = measureCoreCount();
    CompletableFuture<List<DiskRates>> diskRates = Futures.supplyAsync(this::calibrateDisks);
    double linkRate = measureLinkRate(peerNodeId);
    Futures.await(diskRates);
    return NodeRates.ofDisks(disks, linkRate, coreCount);
  }

  /** Measures all disks at once, and replaces the rates that they track. */
  public List<DiskRates> calibrateDisks() {
    return runOnDisks(DiskCalibrator::calibrateDisk);
  }

  /** Measures all disks at once, and leaves the rates that they track. */
  public List<DiskRates> measureDisks() {
    return runOnDisks(DiskCalibrator::measureDisk);
  }

  private List<DiskRates> runOnDisks(Function<DiskCalibrator, DiskRates> action) {
    return Futures.awaitAll(
        disks.stream()
            .map(disk -> Futures.supplyAsync(() -> action.apply(new DiskCalibrator(disk))))
            .toList());
  }

  public double measureRunningFraction() {
    return Futures.await(startPlatformThread(new RunTimeMeter()::measureRunningFraction));
  }

  public double measureLinkRate(String peerNodeId) {
    return new LinkCalibrator(transport, clock, peerNodeId).calibrateLink();
  }

  /** Returns the cores that the process obtains while one thread for each lane spins. */
  public double measureCoreCount() {
    CpuMeter meter = new CpuMeter(0);
    CpuMeter.Reading start = meter.read();
    List<CompletableFuture<Double>> shares =
        IntStream.range(0, laneCount)
            .mapToObj(_ -> startPlatformThread(RateCalibrator::measureThreadShare))
            .toList();
    double spinCores = Futures.awaitAll(shares).stream().mapToDouble(Double::doubleValue).sum();
    // Running queries take cores from the spinning threads, and those count too.
    CpuMeter.Reading end = meter.read();
    double processCores =
        (end.cpuSeconds() - start.cpuSeconds()) / (end.elapsedSeconds() - start.elapsedSeconds());
    return Math.max(spinCores, Math.min(laneCount, processCores));
  }

  private static CompletableFuture<Double> startPlatformThread(Supplier<Double> measurement) {
    return CompletableFuture.supplyAsync(
        measurement, task -> Thread.ofPlatform().daemon().start(task));
  }

  /** Spins in real time, and returns the fraction of it for which the thread had a core. */
  private static double measureThreadShare() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long startNanos = System.nanoTime();
    long startCpuNanos = threads.getCurrentThreadCpuTime();
    long elapsedNanos;
    do {
      elapsedNanos = System.nanoTime() - startNanos;
    } while (elapsedNanos < CPU_INTERVAL_MILLIS * 1_000_000);
    return Math.min(1, (double) (threads.getCurrentThreadCpuTime() - startCpuNanos) / elapsedNanos);
  }
}
