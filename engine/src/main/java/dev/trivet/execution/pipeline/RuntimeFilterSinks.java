package dev.trivet.execution.pipeline;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.execution.join.KeyFilterBuilder;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.RuntimeFilter;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Feeds a join's build keys into its runtime filters.
 *
 * <p>A global filter's keys are broadcast, and the filter is published only when that exchange
 * ends, so it never covers just some tasks. A task with too many keys sends one row with an
 * overflow flag, which disables the filter everywhere.
 */
final class RuntimeFilterSinks {
  private final FragmentExecutor executor;
  private final Join join;
  private final Scope scope;

  RuntimeFilterSinks(FragmentExecutor executor, Join join, Scope scope) {
    this.executor = executor;
    this.join = join;
    this.scope = scope;
  }

  /** Returns sinks that show the build rows to each filter and pass them on to {@code sinks}. */
  List<BatchSink> wrap(List<BatchSink> sinks) {
    List<BatchSink> chain = sinks;
    for (RuntimeFilter filter : join.runtimeFilters()) {
      int[] keyIndexes = FragmentAnalysis.getKeyIndexes(join, filter);
      List<DataType> types =
          Arrays.stream(keyIndexes).mapToObj(i -> join.right().outputs().get(i).type()).toList();
      Iterator<BatchSink> keySinks =
          (FragmentAnalysis.isExchanged(join, filter)
                  ? startExchange(filter, types)
                  : createCollectors(filter, types))
              .iterator();
      chain = LaneSinks.wrapEach(chain, sink -> copyKeys(keyIndexes, keySinks.next(), sink));
    }
    return chain;
  }

  private static BatchSink copyKeys(int[] keyIndexes, BatchSink keySink, BatchSink sink) {
    return new ForwardingSink(sink) {
      @Override
      public void accept(Batch batch) {
        keySink.accept(batch.selectColumns(keyIndexes));
        downstream.accept(batch);
      }

      @Override
      public void finish() {
        keySink.finish();
        downstream.finish();
      }
    };
  }

  private List<BatchSink> createCollectors(RuntimeFilter filter, List<DataType> types) {
    return LaneSinks.shareSink(new Collector(filter, types), executor.getLaneCount());
  }

  private List<BatchSink> startExchange(RuntimeFilter filter, List<DataType> types) {
    int exchangeId = FragmentAnalysis.getExchangeId(filter);
    if (scope.isFirstTask()) {
      executor.fork(
          () ->
              executor.drainReaders(
                  executor.inputs.openReceivers(exchangeId, scope.task),
                  createCollectors(filter, types)));
    }
    int keyLimit = KeyFilterBuilder.MAX_KEY_COUNT / executor.getTaskCount();
    AtomicLong keyCount = new AtomicLong();
    return LaneSinks.wrapEach(
        executor.inputs.openSenders(exchangeId, scope.task),
        sender ->
            new ForwardingSink(sender) {
              @Override
              public void accept(Batch keys) {
                long earlierCount = keyCount.getAndAdd(keys.rowCount());
                if (earlierCount > keyLimit) {
                  return;
                }
                long[] flags =
                    earlierCount + keys.rowCount() > keyLimit
                        ? new long[] {1}
                        : new long[keys.rowCount()];
                Vector[] columns = Arrays.copyOf(keys.columns(), types.size() + 1);
                columns[types.size()] = new LongVector(flags, null);
                downstream.accept(new Batch(flags.length, columns));
              }
            });
  }

  /** Builds and publishes one filter. A column after the keys holds overflow flags. */
  private final class Collector implements BatchSink {
    private final int filterId;
    private final int keyCount;
    private final Scope owner;
    private final KeyFilterBuilder builder;

    Collector(RuntimeFilter filter, List<DataType> types) {
      filterId = filter.id();
      keyCount = types.size();
      owner = scope.find(executor.analysis.getFilterLevel(filterId));
      MemoryReservation memory = executor.context.createReservation();
      owner.addFilterMemory(memory);
      builder = new KeyFilterBuilder(types, memory);
    }

    @Override
    public void accept(Batch keys) {
      if (keys.columns().length > keyCount) {
        long[] flags = ((LongVector) keys.getColumn(keyCount)).values();
        if (Arrays.stream(flags, 0, keys.rowCount()).sum() > 0) {
          builder.abandon();
        }
      }
      builder.add(keys);
    }

    @Override
    public void finish() {
      owner.getFilter(filterId).complete(builder.build());
    }
  }
}
