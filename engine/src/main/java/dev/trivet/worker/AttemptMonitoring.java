package dev.trivet.worker;

import static java.util.Objects.requireNonNull;

import com.sun.management.OperatingSystemMXBean;
import dev.trivet.execution.MemoryPool;
import dev.trivet.execution.pipeline.FragmentAnalysis;
import dev.trivet.execution.pipeline.FragmentProfiler;
import dev.trivet.execution.pipeline.TopThreshold;
import dev.trivet.io.Clock;
import dev.trivet.io.Disk;
import dev.trivet.io.IoAccount;
import dev.trivet.node.QueryMessages.WorkerProgress;
import dev.trivet.plan.FragmentStatistics;
import dev.trivet.plan.OperatorMetric;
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
  private final int laneCount;
  private final long startNanos;
  private final long startCpuNanos = OPERATING_SYSTEM.getProcessCpuTime();
  private long peakMemoryBytes;

  AttemptMonitoring(
      FragmentService worker, FragmentAnalysis analysis, IoAccount account, MemoryPool grant) {
    this.account = account;
    this.grant = grant;
    profiler = analysis.getProfiler();
    threshold = analysis.getThreshold();
    disks = worker.disks;
    clock = worker.clock;
    laneCount = worker.sizing.laneCount();
    startNanos = clock.getNanoTime();
  }

  synchronized WorkerReport getReport() {
    peakMemoryBytes = Math.max(peakMemoryBytes, grant.takePeakBytes());
    FragmentStatistics statistics =
        new FragmentStatistics(
            account.getDiskBytes(),
            account.getDiskBusySeconds(),
            profiler.sumMetric(OperatorMetric.SPILLED_BYTES),
            account.getSentBytes(),
            account.getReceivedBytes(),
            account.getLinkBusySeconds(),
            (OPERATING_SYSTEM.getProcessCpuTime() - startCpuNanos) / 1e9,
            profiler.sumMetric(OperatorMetric.CPU_NANOS) / 1e9,
            laneCount,
            peakMemoryBytes,
            clock.getSecondsSince(startNanos),
            profiler.getOutputRowCount());
    return new WorkerReport(statistics, profiler.getProgress(), profiler.readMetrics());
  }

  synchronized WorkerProgress pollProgress(int scoreCount) {
    // Files are striped, so every scan waits for the slowest disk.
    double slowestRate =
        disks.stream().mapToDouble(disk -> disk.getRates().bytesPerSecond()).min().orElse(0);
    return new WorkerProgress(
        profiler.getProgress(),
        account.getDiskBusySeconds(),
        slowestRate * disks.size(),
        threshold == null ? new long[0] : threshold.getBestScores(scoreCount));
  }

  void raiseThreshold(long score) {
    requireNonNull(threshold, "the fragment has no limited sort").raiseThreshold(score);
  }
}
