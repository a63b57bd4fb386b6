package dev.trivet.execution.pipeline;

import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.BatchSplitter;
import dev.trivet.exchange.ExchangeSpec;
import dev.trivet.exchange.FragmentExchanges;
import dev.trivet.execution.ThreadScope;
import dev.trivet.execution.join.KeyFilter;
import dev.trivet.execution.slice.DenseGroupSpec;
import dev.trivet.execution.slice.DenseGroups;
import dev.trivet.execution.slice.FetchJoin;
import dev.trivet.execution.slice.FetchSpec;
import dev.trivet.execution.slice.OwnerWeights;
import dev.trivet.io.Futures;
import dev.trivet.io.Wait;
import dev.trivet.io.WorkMeter;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.ReadOutput;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.storage.scan.ScanFilter;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One task's run of one slice. It is a small fragment of its own: it has one lane, and its own
 * exchanges, threads, hash tables and runtime filters. From outside it reads only the tables and
 * the filters of the shared joins.
 */
final class Slice {
  private final SliceLoop loop;
  private final int position;
  private final int index;
  private final FragmentExchanges exchanges;
  private final OwnerWeights weights;
  private final double[] taskWeights;
  private final AtomicLong maxScanNanos = new AtomicLong();

  /** The inputs that a fetch join has prepared or read before it fell back to the planned join. */
  private final Map<PlanNode, Pipeline> preparedInputs =
      Collections.synchronizedMap(new IdentityHashMap<>());

  Slice(SliceLoop loop, int position, FragmentExchanges exchanges, OwnerWeights weights) {
    this.loop = loop;
    this.position = position;
    index = loop.slices[position];
    this.exchanges = exchanges;
    this.weights = weights;
    taskWeights = weights.awaitWeights(position);
  }

  /** Pushes the slice's rows into {@code sink}, and returns once no other task depends on it. */
  void run(BatchSink sink) {
    ThreadScope threads = new ThreadScope();
    FragmentExecutor executor = loop.executor.createSliceExecutor(new Inputs(), threads);
    Scope scope = loop.regionScope.enterSlice(this, position * loop.plan.getSlicedNodes().size());
    threads.run(() -> executor.prepare(loop.plan.getTop(), scope).run(List.of(sink)));
    weights.recordScanTime(position, maxScanNanos.get(), exchanges.getPeerMessages());
    exchanges.finish();
    scope.releaseFilterMemory();
  }

  @Nullable Pipeline takePreparedInput(PlanNode node) {
    return preparedInputs.remove(node);
  }

  /** Returns a shared join's runtime filter, or null for one that belongs to the slice. */
  @Nullable CompletableFuture<Optional<KeyFilter>> findSharedFilter(int filterId) {
    return loop.findSharedFilter(filterId);
  }

  List<ScanFilter> createScanFilters(Scan scan) {
    return loop.plan.createScanFilters(scan, index);
  }

  /**
   * Measures the elapsed time of {@code scan} and of the operators that it pushes its rows into.
   */
  Pipeline measureScan(Pipeline scan) {
    return sinks -> {
      long startNanos = System.nanoTime();
      scan.run(
          List.of(
              new ForwardingSink(sinks.getFirst()) {
                @Override
                public void finish() {
                  maxScanNanos.accumulateAndGet(System.nanoTime() - startNanos, Math::max);
                  downstream.finish();
                }
              }));
    };
  }

  Pipeline prepareJoin(FragmentExecutor executor, Join join, Scope scope) {
    Pipeline pipeline =
        loop.plan.isSliced(join)
            ? prepareSlicedJoin(executor, join, scope)
            : executor.joins.prepareProbe(join, scope, loop.retainSharedBuild(join));
    return sinks -> {
      BatchSink sink = sinks.getFirst();
      for (ScanFilter filter : loop.plan.createOutputFilters(join, index)) {
        sink = FilterOperator.create(filter, join.outputs().size(), sink);
      }
      pipeline.run(List.of(sink));
    };
  }

  private Pipeline prepareSlicedJoin(FragmentExecutor executor, Join join, Scope scope) {
    FetchSpec spec = loop.fetchSpecs.get(join.id());
    FetchJoin fetch =
        spec == null
            ? null
            : FetchJoin.tryCreate(
                spec, loop.plan, index, taskWeights, exchanges.getPeerMessages(), executor.context);
    if (spec == null || fetch == null) {
      return executor.joins.prepare(join, scope);
    }
    CompletableFuture<Boolean> vote = Wait.BUILD.createFuture();
    Pipeline buildRows = executor.prepare(spec.buildInput, scope);
    executor.fork(
        executor.getProfiler(join).sinkMeter,
        () -> {
          buildRows.run(List.of(fetch.getBuilder()));
          fetch.serveTasks(vote::complete);
        });
    Pipeline probeRows = executor.prepare(spec.probeInput, scope);
    return sinks -> {
      if (Futures.await(vote)) {
        spec.listExchanges().stream()
            .flatMap(exchange -> executor.analysis.getExchanges(exchange).stream())
            .forEach(unused -> exchanges.skipExchange(unused.id()));
        probeRows.run(List.of(fetch.openProber(executor.joins.findLink(join), sinks.getFirst())));
        return;
      }
      preparedInputs.put(spec.probeInput, probeRows);
      preparedInputs.put(
          spec.buildInput, builders -> replayRows(executor, fetch, builders.getFirst()));
      executor.joins.prepare(join, scope).run(sinks);
    };
  }

  Pipeline prepareAggregate(FragmentExecutor executor, Aggregate aggregate, Scope scope) {
    DenseGroupSpec spec = loop.groupSpecs.get(aggregate);
    DenseGroups groups =
        spec == null
            ? null
            : DenseGroups.tryCreate(
                spec, loop.plan, index, taskWeights, exchanges.getPeerMessages(), executor.context);
    if (spec == null || groups == null || !groups.voteOnStart()) {
      return executor.operators.prepare(aggregate, scope);
    }
    int exchangeId = spec.exchange.id();
    exchanges.skipExchange(exchangeId);
    Pipeline input = executor.prepare(spec.input, scope);
    WorkMeter exchangeMeter = executor.getProfiler(spec.exchange).meter;
    // The domains of the finished groups are known only later, so they get exchanges of their own.
    int sliceNumber = position + 1 + loop.slices.length * (1 + loop.findNodeIndex(aggregate));
    return sinks -> {
      executor.fork(
          executor.getProfiler(aggregate).sinkMeter, () -> input.run(List.of(groups.openSender())));
      groups.mergeStates();
      List<ExchangeSpec> specs = List.of(groups.createGroupExchange(exchangeMeter));
      try (FragmentExchanges own =
          loop.executor.inputs.getExchanges().openSlice(sliceNumber, specs)) {
        executor.runConcurrently(
            2,
            thread -> {
              if (thread == 0) {
                executor.drainReaders(own.openReceivers(exchangeId, scope.task), sinks);
              } else {
                groups.emitGroups(own.openSenders(exchangeId, scope.task).getFirst());
              }
            });
        own.finish();
      }
    };
  }

  private static void replayRows(FragmentExecutor executor, FetchJoin fetch, BatchSink builder) {
    BatchSink sink = new BatchSplitter(executor.context.getBatchRowCount(), builder);
    fetch.replayBuildRows(
        batch -> {
          executor.context.checkpoint();
          sink.accept(batch);
        });
    sink.finish();
  }

  private final class Inputs implements FragmentInputs {
    @Override
    public FragmentTables getTables() {
      return loop.executor.inputs.getTables().getSliceTables();
    }

    @Override
    public List<BatchReader> openOutput(ReadOutput node, int task) {
      throw new IllegalStateException("a slice reads no stored output");
    }

    @Override
    public Checkpoints getCheckpoints() {
      throw new IllegalStateException("a slice has no checkpoints");
    }

    @Override
    public FragmentExchanges getExchanges() {
      return exchanges;
    }

    @Override
    public List<BatchSink> openSenders(int exchangeId, int task) {
      return exchanges.openSenders(exchangeId, task);
    }

    @Override
    public List<BatchReader> openReceivers(int exchangeId, int task) {
      return exchanges.openReceivers(exchangeId, task);
    }
  }
}
