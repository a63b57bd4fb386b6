package dev.trivet.execution.pipeline;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchBuilder;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.BatchSplitter;
import dev.trivet.columnar.Field;
import dev.trivet.execution.OperatorContext;
import dev.trivet.execution.ThreadScope;
import dev.trivet.execution.aggregation.AggregationOperator;
import dev.trivet.execution.join.KeyFilter;
import dev.trivet.execution.sort.SortOperator;
import dev.trivet.execution.sort.TopFilterOperator;
import dev.trivet.execution.window.WindowOperator;
import dev.trivet.expression.ConstantFolder;
import dev.trivet.expression.Constants;
import dev.trivet.io.Futures;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Exchange;
import dev.trivet.plan.PlanNode.Expand;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.PerBucket;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.ReadOutput;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.ScanColumn;
import dev.trivet.plan.PlanNode.Shared;
import dev.trivet.plan.PlanNode.Sort;
import dev.trivet.plan.PlanNode.TopFilter;
import dev.trivet.plan.PlanNode.Unary;
import dev.trivet.plan.PlanNode.Union;
import dev.trivet.plan.PlanNode.Values;
import dev.trivet.plan.PlanNode.Window;
import dev.trivet.plan.RuntimeFilter;
import dev.trivet.plan.TaskLayout;
import dev.trivet.storage.ScanFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Runs a fragment's plan on the tasks of one node. */
public final class FragmentExecutor {
  final FragmentAnalysis analysis;
  final OperatorContext context;
  final FragmentInputs inputs;
  final JoinPipelines joins = new JoinPipelines(this);

  private final TaskLayout layout;
  private final int[] localTasks;
  private final ThreadScope threads;
  private final long startNanos = System.nanoTime();
  private final Map<Integer, Long> rowCounts = new ConcurrentHashMap<>();
  private final Map<Integer, Double> finishSeconds = new ConcurrentHashMap<>();

  /** Creates an executor of the tasks of {@code nodeId}. Failing {@code threads} cancels it. */
  public FragmentExecutor(
      FragmentAnalysis analysis,
      TaskLayout layout,
      String nodeId,
      OperatorContext context,
      FragmentInputs inputs,
      ThreadScope threads) {
    this.analysis = analysis;
    this.layout = layout;
    this.context = context;
    this.inputs = inputs;
    this.threads = threads;
    localTasks =
        IntStream.range(0, layout.getTaskCount())
            .filter(task -> layout.taskNodeIds().get(task).equals(nodeId))
            .toArray();
  }

  /**
   * Pushes each task's rows into its sink, and returns when every thread has ended.
   *
   * @param lastStep runs after all pipelines, and is canceled like them
   */
  public void run(IntFunction<BatchSink> taskOutputs, Runnable lastStep) {
    Scope nodeScope = new Scope(localTasks[0]);
    threads.run(
        () -> {
          for (int task : localTasks) {
            Scope scope = nodeScope.enterTask(task, findBuckets(task));
            fork(() -> prepare(analysis.getRoot(), scope).run(taskOutputs.apply(task)));
          }
        });
    threads.run(lastStep);
  }

  /** Returns the output rows of each join and exchange, by identifier. */
  public Map<Integer, Long> getRowCounts() {
    return rowCounts;
  }

  /** Returns when each join and exchange last finished, from this executor's creation. */
  public Map<Integer, Double> getFinishSeconds() {
    return finishSeconds;
  }

  int getTaskCount() {
    return layout.getTaskCount();
  }

  int getLocalTaskCount() {
    return localTasks.length;
  }

  void fork(Runnable task) {
    threads.fork(
        () -> {
          context.checkpoint(); // Gives the thread its query's priority before it first blocks.
          task.run();
        });
  }

  Pipeline prepare(PlanNode node, Scope scope) {
    Pipeline pipeline = applyThreshold(node, createPipeline(node, scope));
    return sink ->
        pipeline.run(
            new BatchSplitter(
                context.getBatchRowCount(), analysis.getCounters().countRows(node, sink)));
  }

  @SuppressWarnings("ReferenceEquality") // Equal subplans may occur in several places.
  private Pipeline applyThreshold(PlanNode node, Pipeline pipeline) {
    TopThreshold threshold = analysis.getThreshold();
    if (threshold == null) {
      return pipeline;
    }
    return sink -> {
      BatchSink output = node == threshold.bounds.source() ? threshold.recordScores(sink) : sink;
      Optional<ScanFilter> filter =
          node instanceof Scan
              ? Optional.empty()
              : analysis.createThresholdFilter(node, node.outputs());
      pipeline.run(
          filter.isPresent()
              ? FilterOperator.create(filter.get(), node.outputs().size(), output)
              : output);
    };
  }

  private Pipeline createPipeline(PlanNode node, Scope scope) {
    return switch (node) {
      case Scan scan -> sink -> transfer(openScan(scan, scope), sink);
      case ReadOutput read -> sink -> transfer(inputs.openOutput(read, scope.task), sink);
      case Values values -> sink -> emitValues(values, scope.task, sink);
      case Join join -> joins.prepare(join, scope);
      case PerBucket perBucket -> new BucketLoop(this, perBucket, scope);
      case Exchange exchange -> prepareExchange(exchange, scope);
      case Union union -> prepareUnion(union, scope);
      case Unary unary -> {
        Pipeline input = prepare(unary.input(), scope);
        yield sink -> input.run(createOperator(unary, scope.task, sink));
      }
    };
  }

  /**
   * Drains an exchange even if {@code sink} needs no more rows, so that no sender stays blocked.
   */
  void receive(int exchangeId, int task, BatchSink sink) {
    try (BatchReader reader = inputs.openReceiver(exchangeId, task)) {
      for (Batch batch = reader.read(); batch != null; batch = reader.read()) {
        context.checkpoint();
        if (sink.needsInput()) {
          sink.accept(batch);
        }
      }
    }
    sink.finish();
  }

  /** Returns a sink that records the statistics of join or exchange {@code id}. */
  BatchSink count(int id, BatchSink sink) {
    return new ForwardingSink(sink) {
      private long rowCount;

      @Override
      public void accept(Batch batch) {
        rowCount += batch.rowCount();
        downstream.accept(batch);
      }

      @Override
      public void finish() {
        rowCounts.merge(id, rowCount, Long::sum);
        finishSeconds.put(id, (System.nanoTime() - startNanos) / 1e9);
        downstream.finish();
      }
    };
  }

  private Pipeline prepareExchange(Exchange exchange, Scope scope) {
    Pipeline input = prepare(exchange.input(), scope);
    return sink -> {
      fork(() -> input.run(inputs.openSender(exchange.id(), scope.task)));
      receive(exchange.id(), scope.task, count(exchange.id(), sink));
    };
  }

  private Pipeline prepareUnion(Union union, Scope scope) {
    List<Pipeline> children = union.children().stream().map(c -> prepare(c, scope)).toList();
    return sink -> {
      children.forEach(child -> child.run(ForwardingSink.withoutFinish(sink)));
      sink.finish();
    };
  }

  private BatchSink createOperator(Unary node, int task, BatchSink sink) {
    List<Column> columns = node.input().outputs();
    List<Field> fields = analysis.getFields(node.input());
    return switch (node) {
      case Filter filter -> FilterOperator.create(filter, sink);
      case Project project -> new ProjectOperator(List.of(project.expressions()), columns, sink);
      case Expand expand -> new ProjectOperator(expand.projections(), columns, sink);
      // Its input was gathered on task 0; elsewhere it would invent a row from no input.
      case Aggregate total when total.keys().isEmpty() && !total.partial() && task != 0 -> sink;
      case Aggregate aggregate -> AggregationOperator.create(aggregate, fields, context, sink);
      case Sort sort -> SortOperator.create(sort, fields, context, sink);
      case TopFilter top -> new TopFilterOperator(top, context, sink);
      case Window window -> WindowOperator.create(window, fields, context, sink);
      case Shared _, PerBucket _, Exchange _ ->
          throw new IllegalArgumentException("not an operator: " + node);
    };
  }

  private BatchReader openScan(Scan scan, Scope scope) {
    List<Column> columns = scan.columns().stream().map(ScanColumn::column).toList();
    List<ScanFilter> filters = new ArrayList<>(PredicateFilter.split(scan.filter(), columns));
    analysis.createThresholdFilter(scan, columns).ifPresent(filters::add);
    int[] buckets = scope.buckets;
    for (RuntimeFilter.Target target : scan.runtimeFilters()) {
      Optional<KeyFilter> filter =
          Futures.await(scope.find(analysis.getFilterLevel(target.id())).getFilter(target.id()));
      if (filter.isPresent()) {
        int[] indexes = Column.findIndexes(target.columns(), columns);
        filters.add(filter.get().bind(Column.getTypes(target.columns()), indexes));
        if (target.isDistributionKey()) {
          buckets = filter.get().retainBuckets(buckets, layout.scanTasks().length);
        }
      }
    }
    return inputs.openScan(scan, buckets, filters);
  }

  private void transfer(BatchReader source, BatchSink sink) {
    try (source) {
      Batch batch;
      while (sink.needsInput() && (batch = source.read()) != null) {
        context.checkpoint();
        sink.accept(batch);
      }
    }
    sink.finish();
  }

  private void emitValues(Values values, int task, BatchSink sink) {
    BatchBuilder batch = new BatchBuilder(Column.getTypes(values.outputs()));
    int rowCount = task == 0 ? values.rows().size() : 0;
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

  private int[] findBuckets(int task) {
    int[] scanTasks = layout.scanTasks();
    return IntStream.range(0, scanTasks.length).filter(i -> scanTasks[i] == task).toArray();
  }
}
