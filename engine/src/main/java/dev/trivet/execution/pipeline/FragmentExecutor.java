package dev.trivet.execution.pipeline;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchBuilder;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.BatchSplitter;
import dev.trivet.execution.OperatorContext;
import dev.trivet.execution.ThreadScope;
import dev.trivet.expression.ConstantFolder;
import dev.trivet.expression.value.Constants;
import dev.trivet.io.Futures;
import dev.trivet.io.WorkMeter;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Exchange;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.PerBucket;
import dev.trivet.plan.PlanNode.ReadOutput;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.Unary;
import dev.trivet.plan.PlanNode.Union;
import dev.trivet.plan.PlanNode.Values;
import dev.trivet.plan.ProbeRanges;
import dev.trivet.plan.StealSite;
import dev.trivet.plan.TaskLayout;
import dev.trivet.storage.scan.ScanFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Runs a fragment's plan on the tasks of one node, each on all lanes. */
public final class FragmentExecutor {
  final FragmentAnalysis analysis;
  final OperatorContext context;
  final FragmentInputs inputs;
  final JoinPipelines joins;

  private final UnaryPipelines operators = new UnaryPipelines(this);
  final TaskLayout layout;
  private final int laneCount;
  private final int[] localTasks;
  private final ThreadScope threads;
  private final Set<BatchReader> unstartedReaders = ConcurrentHashMap.newKeySet();

  /** Creates an executor of the tasks of {@code nodeId}. Failing {@code threads} cancels it. */
  public FragmentExecutor(
      FragmentAnalysis analysis,
      TaskLayout layout,
      String nodeId,
      int laneCount,
      OperatorContext context,
      FragmentInputs inputs,
      ThreadScope threads) {
    this.analysis = analysis;
    this.layout = layout;
    this.laneCount = laneCount;
    this.context = context;
    this.inputs = inputs;
    this.threads = threads;
    joins = new JoinPipelines(this);
    localTasks =
        IntStream.range(0, layout.getTaskCount())
            .filter(task -> layout.taskNodeIds().get(task).equals(nodeId))
            .toArray();
  }

  /**
   * Pushes each task's rows into its lanes' sinks, and returns when every thread has ended.
   *
   * @param lastStep runs after all pipelines, and is canceled like them
   */
  public void run(IntFunction<List<BatchSink>> taskOutputs, Runnable lastStep) {
    Scope nodeScope = new Scope(localTasks[0]);
    List<Scope> taskScopes =
        IntStream.of(localTasks)
            .mapToObj(task -> nodeScope.enterTask(task, layout.findScanBuckets(task)))
            .toList();
    try {
      threads.run(
          () -> {
            for (Scope scope : taskScopes) {
              fork(analysis.getProfiler().output.meter, () -> runTask(scope, taskOutputs));
            }
          });
    } finally {
      unstartedReaders.forEach(BatchReader::close);
      taskScopes.forEach(scope -> scope.scanScheduler.discardScans());
    }
    threads.run(() -> analysis.getProfiler().lastStepMeter.runTask(lastStep));
  }

  private void runTask(Scope scope, IntFunction<List<BatchSink>> taskOutputs) {
    ScanScheduler scheduler = scope.scanScheduler;
    if (inputs.expectsDiskReads()) {
      scheduler.enablePrefetch(new PruningPredictor(analysis, inputs.getTables(), scope.buckets));
    }
    Pipeline pipeline = prepare(analysis.getRoot(), scope);
    if (scheduler.needsPrefetchThread()) {
      fork(() -> scheduler.prefetchScans(inputs.getTables()));
    }
    pipeline.run(taskOutputs.apply(scope.task));
    scheduler.endPipeline();
  }

  OperatorProfiler getProfiler(PlanNode node) {
    return analysis.getProfiler().getOperator(node);
  }

  int getTaskCount() {
    return layout.getTaskCount();
  }

  int getBucketCount() {
    return layout.scanTasks().length;
  }

  int getLocalTaskCount() {
    return localTasks.length;
  }

  int getLaneCount() {
    return laneCount;
  }

  /**
   * Runs {@code action} for all lanes at once, lane 0 on the calling thread, and waits for them.
   */
  void runLanes(IntConsumer action) {
    runConcurrently(laneCount, action);
  }

  void runConcurrently(int threadCount, IntConsumer action) {
    List<CompletableFuture<Void>> completions = new ArrayList<>();
    for (int i = 1; i < threadCount; i++) {
      int index = i;
      CompletableFuture<Void> completion = new CompletableFuture<>();
      completions.add(completion);
      fork(
          () -> {
            action.accept(index);
            completion.complete(null);
          });
    }
    action.accept(0);
    completions.forEach(Futures::await);
  }

  /** Starts a thread that is charged to {@code meter}. */
  void fork(WorkMeter meter, Runnable task) {
    fork(() -> meter.runTask(task));
  }

  /** Starts a thread that is charged to the calling thread's operator. */
  void fork(Runnable task) {
    threads.fork(
        () -> {
          context.checkpoint(); // Gives the thread its query's priority before it first blocks.
          task.run();
        });
  }

  Pipeline prepare(PlanNode node, Scope scope) {
    ProbeRanges ranges = scope.level == Scope.Level.TASK ? analysis.findRanges(node) : null;
    if (ranges != null && analysis.repeatsRangeOperator()) {
      // Each range counts and filters the rows of the node.
      return new RangeLoop(this, ranges, scope);
    }
    return getProfiler(node)
        .profilePipeline(
            scope.getRangeCount(),
            scope.getInstanceCount(),
            () ->
                filterOutput(
                    node,
                    ranges == null
                        ? createPipeline(node, scope)
                        : new RangeLoop(this, ranges, scope)));
  }

  private Pipeline filterOutput(PlanNode node, Pipeline pipeline) {
    return sinks ->
        pipeline.run(
            LaneSinks.wrapEach(
                sinks,
                sink -> applyThreshold(node, new BatchSplitter(context.getBatchRowCount(), sink))));
  }

  @SuppressWarnings("ReferenceEquality") // Equal subplans may occur in several places.
  private BatchSink applyThreshold(PlanNode node, BatchSink sink) {
    TopThreshold threshold = analysis.getThreshold();
    if (threshold == null) {
      return sink;
    }
    BatchSink output = node == threshold.bounds.source() ? threshold.recordScores(sink) : sink;
    Optional<ScanFilter> filter =
        node instanceof Scan
            ? Optional.empty()
            : analysis.createThresholdFilter(node, node.outputs());
    return filter.isPresent()
        ? FilterOperator.create(filter.get(), node.outputs().size(), output)
        : output;
  }

  Pipeline createPipeline(PlanNode node, Scope scope) {
    return switch (node) {
      case Scan scan when scope.level == Scope.Level.TABLE_COPY ->
          new TableCopyPipeline(this, scan, scope);
      case Scan scan when analysis.findStealSite(scan) instanceof StealSite site ->
          new SplitLoop(this, scan, site, scope);
      case Scan scan -> scope.takeScan(scan).orElseGet(() -> new ScanPipeline(this, scan, scope));
      case ReadOutput read -> sinks -> transferRows(inputs.openOutput(read, scope.task), sinks);
      case Values values ->
          sinks ->
              runLanes(lane -> emitValues(values, scope.task == 0 && lane == 0, sinks.get(lane)));
      case Join join -> joins.prepare(join, scope);
      case PerBucket perBucket -> new BucketLoop(this, perBucket, scope);
      case Exchange exchange -> prepareExchange(exchange, scope);
      case Union union -> prepareUnion(union, scope);
      case Unary unary -> operators.prepare(unary, scope);
    };
  }

  /** Reads to the end even if {@code sinks} need no more rows, so that no sender stays blocked. */
  void drainReaders(List<BatchReader> readers, List<BatchSink> sinks) {
    transferRows(
        readers,
        LaneSinks.wrapEach(
            sinks,
            sink ->
                new ForwardingSink(sink) {
                  @Override
                  public void accept(Batch batch) {
                    if (downstream.needsInput()) {
                      downstream.accept(batch);
                    }
                  }

                  @Override
                  public boolean needsInput() {
                    return true;
                  }
                }));
  }

  private Pipeline prepareExchange(Exchange exchange, Scope scope) {
    Pipeline input = prepare(exchange.input(), scope);
    return exchangeRows(
        exchange, FragmentAnalysis.getExchangeId(exchange, scope.rangeIndex), scope, input);
  }

  /** Sends the rows of {@code input} through exchange {@code id}, which belongs to {@code node}. */
  Pipeline exchangeRows(PlanNode node, int id, Scope scope, Pipeline input) {
    return sinks -> {
      scope.scanScheduler.beginPipeline();
      fork(
          getProfiler(node).sinkMeter,
          () -> {
            input.run(inputs.openSenders(id, scope.task));
            scope.scanScheduler.endPipeline();
          });
      drainReaders(
          inputs.openReceivers(id, scope.task),
          scope.getRanges().orderStage(node, scope.rangeIndex, sinks));
    };
  }

  private Pipeline prepareUnion(Union union, Scope scope) {
    List<Pipeline> children = union.children().stream().map(c -> prepare(c, scope)).toList();
    return sinks -> {
      List<BatchSink> childSinks = LaneSinks.wrapEach(sinks, ForwardingSink::withoutFinish);
      children.forEach(child -> child.run(childSinks));
      runLanes(lane -> sinks.get(lane).finish());
    };
  }

  void transferRows(List<BatchReader> sources, List<BatchSink> sinks) {
    // A failure can keep a lane from starting, and from closing its source.
    unstartedReaders.addAll(sources);
    runLanes(
        lane -> {
          BatchSink sink = sinks.get(lane);
          try (BatchReader source = sources.get(lane)) {
            unstartedReaders.remove(source);
            Batch batch;
            while (sink.needsInput() && (batch = source.read()) != null) {
              context.checkpoint();
              sink.accept(batch);
            }
          }
          sink.finish();
        });
  }

  private void emitValues(Values values, boolean hasRows, BatchSink sink) {
    BatchBuilder batch = new BatchBuilder(Column.getTypes(values.outputs()));
    int rowCount = hasRows ? values.rows().size() : 0;
    for (int row = 0; row < rowCount; row++) {
      List<Expression> expressions = values.rows().get(row);
      for (int i = 0; i < expressions.size(); i++) {
        Constants.append(ConstantFolder.evaluate(expressions.get(i)), batch.getColumn(i));
      }
      batch.endRow();
      if (batch.isFull(context.getBatchRowCount()) || row == rowCount - 1) {
        context.checkpoint();
        sink.accept(batch.build());
        batch.clear();
      }
    }
    sink.finish();
  }
}
