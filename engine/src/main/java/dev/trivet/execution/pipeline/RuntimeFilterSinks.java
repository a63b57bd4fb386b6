package dev.trivet.execution.pipeline;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.DataType;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.execution.join.FilterKeySender;
import dev.trivet.execution.join.KeyBoundsSink;
import dev.trivet.execution.join.KeyFilter;
import dev.trivet.execution.join.KeyFilterBuilder;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.Plans;
import dev.trivet.plan.RuntimeFilter;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Feeds a join's build keys into its runtime filters.
 *
 * <p>A global filter's keys are broadcast, and the filter is published only when that exchange
 * ends, so it never covers just some tasks.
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
      if (filter.isProbeRange(join)) {
        publishProbeRange(filter);
        continue;
      }
      int[] keyIndexes = Column.findIndexes(filter.keys(), join.right().outputs());
      List<DataType> types = Column.getTypes(filter.keys());
      Iterator<BatchSink> keySinks =
          (FragmentAnalysis.isExchanged(join, filter)
                  ? startExchange(filter, types)
                  : createCollectors(filter, types, /* receivesMessages= */ false))
              .iterator();
      chain =
          LaneSinks.wrapEach(
              chain,
              sink ->
                  copyKeys(
                      keyIndexes,
                      filter.rangeOnly() ? new KeyBoundsSink(keySinks.next()) : keySinks.next(),
                      sink));
    }
    return chain;
  }

  private void publishProbeRange(RuntimeFilter filter) {
    Scan scan = (Scan) Plans.listProbePath(join.left()).getLast();
    Batch bounds = PageRangeCollector.findRange(executor, scan, filter.keys().getFirst(), scope);
    BatchSink collector =
        createCollectors(filter, Column.getTypes(filter.keys()), /* receivesMessages= */ false)
            .getFirst();
    collector.accept(bounds);
    collector.finish();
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

  /** Returns sinks that build and publish a filter. */
  private List<BatchSink> createCollectors(
      RuntimeFilter filter, List<DataType> types, boolean receivesMessages) {
    Scope owner = scope.find(executor.analysis.getFilterLevel(filter.id()));
    MemoryReservation memory = executor.context.createReservation();
    owner.addFilterMemory(memory);
    int laneCount = filter.isProbeRange(join) ? 1 : executor.getLaneCount();
    KeyFilterBuilder builder =
        new KeyFilterBuilder(types, memory, executor.context.getMaxFilterKeyCount(), laneCount);
    Consumer<Optional<KeyFilter>> publisher =
        built ->
            owner
                .getFilter(filter.id())
                .complete(filter.rangeOnly() ? built.map(KeyFilter::widenToRange) : built);
    return IntStream.range(0, laneCount)
        .<BatchSink>mapToObj(lane -> new Collector(builder, lane, receivesMessages, publisher))
        .toList();
  }

  private List<BatchSink> startExchange(RuntimeFilter filter, List<DataType> types) {
    int exchangeId = FragmentAnalysis.getExchangeId(filter);
    if (scope.isFirstTask()) {
      executor.fork(
          () ->
              executor.drainReaders(
                  executor.inputs.openReceivers(exchangeId, scope.task),
                  createCollectors(filter, types, /* receivesMessages= */ true)));
    }
    return FilterKeySender.create(
        types,
        executor.inputs.openSenders(exchangeId, scope.task),
        executor.context.getMaxFilterKeyCount(),
        executor.getTaskCount());
  }

  private record Collector(
      KeyFilterBuilder builder,
      int lane,
      boolean receivesMessages,
      Consumer<Optional<KeyFilter>> publisher)
      implements BatchSink {
    @Override
    public void accept(Batch rows) {
      if (receivesMessages) {
        builder.addMessages(lane, rows);
      } else {
        builder.addKeys(lane, rows);
      }
    }

    @Override
    public void finish() {
      builder.finishLane(lane, publisher);
    }
  }
}
