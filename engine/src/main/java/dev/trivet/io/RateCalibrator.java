package dev.trivet.io;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Measures a node's rates with about a second of real work.
 *
 * <p>A link's rate is the bytes that it moved over the time that it was busy. Elapsed time would
 * understate it whenever the host is short of CPU.
 */
public final class RateCalibrator {
  private static final int MIN_REQUEST_BYTES = 64 << 10;
  private static final int MAX_REQUEST_BYTES = 1 << 20;
  private static final int MAX_REQUEST_COUNT = 6;
  private static final double TRANSFER_SECONDS = 0.1;
  private static final long CPU_INTERVAL_MILLIS = 500;
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(20);

  /** Carries a payload that the peer discards. */
  record Probe() implements Request<Void> {}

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
    transport.registerAction(Probe.class, _ -> {});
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
    return Futures.awaitAll(
        disks.stream()
            .map(disk -> Futures.supplyAsync(new DiskCalibrator(disk)::calibrateDisk))
            .toList());
  }

  public double measureLinkRate(String peerNodeId) {
    Futures.await(transport.call(peerNodeId, new Probe()), PEER_TIMEOUT);
    IoAccount account = new IoAccount();
    double bestRate =
        repeatTransfers(
            bytes ->
                Futures.await(
                    transport.call(peerNodeId, new Probe(), new byte[bytes], account),
                    PEER_TIMEOUT));
    // Only a link that queues reports busy time. Any other is timed by its best round trip.
    double busySeconds = account.getSendBusySeconds();
    return busySeconds > 0 ? account.getSentBytes() / busySeconds : bestRate;
  }

  /** Runs transfers of growing size for a short time, and returns the best elapsed-time rate. */
  private double repeatTransfers(IntConsumer transfer) {
    long startNanos = clock.getNanoTime();
    double bestRate = 0;
    for (int i = 0; i < MAX_REQUEST_COUNT; i++) {
      int bytes = Math.min(MAX_REQUEST_BYTES, MIN_REQUEST_BYTES << i);
      long transferStartNanos = clock.getNanoTime();
      transfer.accept(bytes);
      bestRate =
          Math.max(bestRate, bytes / Math.max(clock.getSecondsSince(transferStartNanos), 1e-6));
      if (clock.getSecondsSince(startNanos) > TRANSFER_SECONDS) {
        break;
      }
    }
    return bestRate;
  }

  /** Returns the cores that the process obtains while one thread for each lane spins. */
  public double measureCoreCount() {
    CpuMeter meter = new CpuMeter(0);
    CpuMeter.Reading start = meter.read();
    List<CompletableFuture<Double>> shares =
        IntStream.range(0, laneCount)
            .mapToObj(
                _ ->
                    CompletableFuture.supplyAsync(
                        RateCalibrator::measureThreadShare,
                        task -> Thread.ofPlatform().daemon().start(task)))
            .toList();
    double spinCores = Futures.awaitAll(shares).stream().mapToDouble(Double::doubleValue).sum();
    // Running queries take cores from the spinning threads, and those count too.
    CpuMeter.Reading end = meter.read();
    double processCores =
        (end.cpuSeconds() - start.cpuSeconds()) / (end.elapsedSeconds() - start.elapsedSeconds());
    return Math.max(spinCores, Math.min(laneCount, processCores));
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
