package dev.trivet.execution.pipeline;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import dev.trivet.io.LaneLedger;
import dev.trivet.io.WorkMeter;
import dev.trivet.plan.OperatorMetric;
import dev.trivet.storage.scan.ScanCounters;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/**
 * Measures one plan node on one worker, over all tasks, ranges, buckets and lanes.
 *
 * <p>{@link FragmentExecutor#prepare} applies it to each node. An operator that fuses several nodes
 * is charged to the one that was prepared. It reports each other node with {@link #addRows} and
 * {@link #finishInstance}, and may activate that node's {@link #meter} for a step.
 */
final class OperatorProfiler {
  private static final OperatorMetric[] METRICS = OperatorMetric.values();

  final WorkMeter meter;

  /** The step of {@link OperatorMetric#SINK_CPU_NANOS}. */
  final WorkMeter sinkMeter;

  final ScanCounters scanCounters = new ScanCounters();

  private final long startNanos;
  private final LongAdder rowCount = new LongAdder();
  private final AtomicLong rangeFinishCount = new AtomicLong();
  private final AtomicLong finishCount = new AtomicLong();
  private volatile long finishNanos;
  private volatile boolean ignoresRows;

  OperatorProfiler(long startNanos, LaneLedger.Phase phase, LaneLedger.Phase sinkPhase) {
    this.startNanos = startNanos;
    meter = new WorkMeter(phase);
    sinkMeter = new WorkMeter(meter, sinkPhase);
  }

  /**
   * Returns the pipeline of {@code factory}. Its creation, its run and the threads that they fork
   * are charged to this node, and the calls of its sinks to the meter of whoever runs it.
   */
  Pipeline profilePipeline(int rangeCount, Supplier<Pipeline> factory) {
    return profilePipeline(rangeCount, 1, factory);
  }

  /** The same for a pipeline that stands for {@code instanceCount} buckets. */
  Pipeline profilePipeline(int rangeCount, int instanceCount, Supplier<Pipeline> factory) {
    Pipeline pipeline = meter.callTask(factory);
    return sinks -> {
      WorkMeter consumer = WorkMeter.getCurrent();
      meter.runTask(() -> pipeline.run(wrapOutputs(sinks, consumer, rangeCount, instanceCount)));
    };
  }

  /** Reports no rows for this node, because another worker reports the same ones. */
  void ignoreRows() {
    ignoresRows = true;
  }

  void addRows(long outputRowCount) {
    rowCount.add(outputRowCount);
  }

  /**
   * Records that all lanes of a task, range or bucket have delivered all rows. A task has finished
   * once its {@code rangeCount} ranges have.
   */
  void finishInstance(int rangeCount, int instanceCount) {
    if (rangeFinishCount.incrementAndGet() % rangeCount == 0) {
      finishCount.addAndGet(instanceCount);
    }
  }

  long getFinishCount() {
    return finishCount.get();
  }

  long[] readMetrics() {
    long[] values = new long[METRICS.length];
    Arrays.setAll(values, index -> readMetric(METRICS[index]));
    return values;
  }

  long readMetric(OperatorMetric metric) {
    return switch (metric) {
      case ROW_COUNT -> ignoresRows ? 0 : rowCount.sum();
      case SCANNED_ROW_COUNT -> scanCounters.readRowCount().get();
      case COMPARED_PAIR_COUNT -> meter.getComparedPairCount();
      case CPU_NANOS -> meter.getCpuNanos() + sinkMeter.getCpuNanos();
      case SINK_CPU_NANOS -> sinkMeter.getCpuNanos();
      case READ_BYTES -> meter.getReadBytes();
      case SENT_BYTES -> meter.getSentBytes();
      case SPILLED_BYTES -> meter.getSpilledBytes();
      case PEAK_MEMORY_BYTES -> meter.getPeakMemoryBytes();
      case CHOICE_FLAGS -> meter.getFlags();
      case FINISH_NANOS -> finishNanos;
    };
  }

  private List<BatchSink> wrapOutputs(
      List<BatchSink> sinks, WorkMeter consumer, int rangeCount, int instanceCount) {
    AtomicInteger openCount = new AtomicInteger(sinks.size());
    return LaneSinks.wrapEach(
        sinks,
        sink ->
            new ForwardingSink(sink) {
              @Override
              public void accept(Batch batch) {
                addRows(batch.rowCount());
                try (WorkMeter.Activation _ = consumer.activate()) {
                  downstream.accept(batch);
                }
              }

              @Override
              public void finish() {
                finishNanos = System.nanoTime() - startNanos;
                // A node that its consumer stopped has more rows than were counted.
                if (downstream.needsInput() && openCount.decrementAndGet() == 0) {
                  finishInstance(rangeCount, instanceCount);
                }
                consumer.runTask(downstream::finish);
              }
            });
  }
}
