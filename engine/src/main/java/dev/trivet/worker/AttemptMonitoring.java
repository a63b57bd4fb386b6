package dev.trivet.worker;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.sun.management.OperatingSystemMXBean;
import dev.trivet.execution.MemoryPool;
import dev.trivet.execution.pipeline.FragmentAnalysis;
import dev.trivet.execution.pipeline.FragmentProfiler;
import dev.trivet.execution.pipeline.TopThreshold;
import dev.trivet.io.Clock;
import dev.trivet.io.IoAccount;
import dev.trivet.io.control.NodeRates;
import dev.trivet.io.cpu.ProcessSnapshot;
import dev.trivet.io.disk.Disk;
import dev.trivet.node.QueryMessages.WorkerProgress;
import dev.trivet.plan.FragmentStatistics;
import dev.trivet.plan.OperatorMetric;
import dev.trivet.plan.WorkerActivity;
import dev.trivet.plan.WorkerReport;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What a coordinator can reach of an attempt, also after the worker's own part has ended. */
final class AttemptMonitoring {
  private static final OperatingSystemMXBean OPERATING_SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  /** Completes when the attempt's scans are to read from the other replicas. */
  final CompletableFuture<Void> diskLag = new CompletableFuture<>();

  private final FragmentProfiler profiler;
  private final @Nullable TopThreshold threshold;
  private final IoAccount account;
  private final MemoryPool grant;
  private final List<Disk> disks;
  private final Clock clock;
  private final NodeRates rates;
  private final long startNanos;
  private final long startCpuNanos = OPERATING_SYSTEM.getProcessCpuTime();
  private final ProcessSnapshot processStart = new ProcessSnapshot();
  private long peakMemoryBytes;

  AttemptMonitoring(
      FragmentService worker, FragmentAnalysis analysis, IoAccount account, MemoryPool grant) {
    this.account = account;
    this.grant = grant;
    profiler = analysis.getProfiler();
    threshold = analysis.getThreshold();
    disks = worker.disks;
    clock = worker.clock;
    rates =
        requireNonNullElse(
            worker.latestRates,
            new NodeRates(List.of(), Double.POSITIVE_INFINITY, worker.sizing.laneCount()));
    startNanos = clock.getNanoTime();
    profiler
        .getLedger()
        .startCounting(
            worker.sizing.laneCount(),
            worker.transport.getLink()::getSaturatedNanos,
            System.nanoTime());
  }

  synchronized WorkerReport getReport() {
    peakMemoryBytes = Math.max(peakMemoryBytes, grant.takePeakBytes());
    double operatorCpuSeconds = profiler.sumMetric(OperatorMetric.CPU_NANOS) / 1e9;
    double elapsedSeconds = clock.getSecondsSince(startNanos);
    // A throttle allows bursts, and a measured rate can be lower than the present one.
    FragmentStatistics statistics =
        new FragmentStatistics(
            account.getDiskBytes(),
            Math.min(elapsedSeconds, account.getDiskBusySeconds()),
            profiler.sumMetric(OperatorMetric.SPILLED_BYTES),
            account.getSentBytes(),
            account.getReceivedBytes(),
            Math.min(elapsedSeconds, getLinkBusySeconds()),
            (OPERATING_SYSTEM.getProcessCpuTime() - startCpuNanos) / 1e9,
            operatorCpuSeconds,
            Math.min(elapsedSeconds, operatorCpuSeconds / rates.coreCount()),
            peakMemoryBytes,
            elapsedSeconds,
            profiler.getOutputRowCount(),
            measureActivity());
    return new WorkerReport(statistics, profiler.getProgress(), profiler.readMetrics());
  }

  synchronized WorkerProgress pollProgress(int scoreCount, boolean hasLoadDemand) {
    // Files are striped, so every scan waits for the slowest disk.
    double slowestRate =
        disks.stream().mapToDouble(disk -> disk.getRates().bytesPerSecond()).min().orElse(0);
    return new WorkerProgress(
        profiler.getProgress(),
        account.getDiskBusySeconds(),
        slowestRate * disks.size(),
        threshold == null ? new long[0] : threshold.getBestScores(scoreCount),
        hasLoadDemand);
  }

  void raiseThreshold(long score) {
    requireNonNull(threshold, "the fragment has no limited sort").raiseThreshold(score);
  }

  private WorkerActivity measureActivity() {
    double diskRate = rates.getTotalDiskBytesPerSecond();
    double linkRate = rates.linkBytesPerSecond();
    return new WorkerActivity(
        profiler.getLedger().createReport(System.nanoTime()),
        processStart.measureUsage(),
        profiler.sumMetric(OperatorMetric.SCANNED_ROW_COUNT)
            + profiler.sumMetric(OperatorMetric.ROW_COUNT),
        rates.coreCount(),
        Double.isFinite(diskRate) ? diskRate : 0,
        Double.isFinite(linkRate) ? linkRate : 0);
  }

  /** A link without a throttle reports no busy time, so its bytes count at its measured rate. */
  private double getLinkBusySeconds() {
    double throttledSeconds = account.getLinkBusySeconds();
    return throttledSeconds > 0
        ? throttledSeconds
        : Math.max(account.getSentBytes(), account.getReceivedBytes()) / rates.linkBytesPerSecond();
  }
}
