package dev.trivet.execution.pipeline;

import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.Field;
import dev.trivet.exchange.LocalExchange;
import dev.trivet.execution.OperatorContext;
import dev.trivet.execution.aggregation.AggregationOperator;
import dev.trivet.execution.sort.ParallelSort;
import dev.trivet.execution.sort.SortOperator;
import dev.trivet.execution.sort.TopFilterOperator;
import dev.trivet.execution.window.RankFilterOperator;
import dev.trivet.execution.window.WindowOperator;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Exchange;
import dev.trivet.plan.PlanNode.Expand;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.PerBucket;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.RankFilter;
import dev.trivet.plan.PlanNode.Shared;
import dev.trivet.plan.PlanNode.Sort;
import dev.trivet.plan.PlanNode.TopFilter;
import dev.trivet.plan.PlanNode.Unary;
import dev.trivet.plan.PlanNode.Window;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Runs the operators with one input. Any lane may hold any of a task's rows, so an operator that
 * combines rows first brings them to one lane.
 */
final class UnaryPipelines {
  private final FragmentExecutor executor;

  UnaryPipelines(FragmentExecutor executor) {
    this.executor = executor;
  }

  Pipeline prepare(Unary node, Scope scope) {
    Pipeline input = executor.prepare(node.input(), scope);
    Pipeline perLane = sinks -> input.run(createOperators(node, scope.task, sinks));
    if (PartitionedOperators.canPartition(
        node, executor.analysis.getFields(node.input()), executor.context.getChoices())) {
      return sinks -> runPartitioned(node, input, sinks);
    }
    if (executor.getLaneCount() == 1) {
      return perLane;
    }
    return switch (node) {
      case Aggregate aggregate when !aggregate.partial() ->
          partitionRows(node, aggregate.keys(), input, scope.task);
      case Window window -> partitionRows(node, window.partitionKeys(), input, scope.task);
      case Sort sort when SortOperator.comparesRows(sort) -> sinks -> sortRows(sort, input, sinks);
      case Sort _ -> partitionRows(node, List.of(), input, scope.task);
      default -> perLane;
    };
  }

  /** Runs {@code node} so that all rows with equal {@code keys} reach one of its operators. */
  private Pipeline partitionRows(Unary node, List<Column> keys, Pipeline input, int task) {
    if (keys.isEmpty()) {
      return sinks -> {
        BatchSink operator = createOperator(node, task, sinks.getFirst());
        input.run(Collections.nCopies(sinks.size(), LaneSinks.serializeCalls(operator)));
        executor.runLanes(lane -> (lane == 0 ? operator : sinks.get(lane)).finish());
      };
    }
    return sinks -> exchangeRows(node, keys, input, createOperators(node, task, sinks));
  }

  /** Like {@link #partitionRows}, but rows cross the exchange only if they are not buffered. */
  private void runPartitioned(Unary node, Pipeline input, List<BatchSink> sinks) {
    PartitionedOperators partitioned =
        new PartitionedOperators(
            node, executor.analysis.getFields(node.input()), sinks.size(), executor.context);
    Pipeline buffered = targets -> input.run(LaneSinks.wrapEach(targets, partitioned::openInput));
    List<BatchSink> operators = LaneSinks.wrapEach(sinks, partitioned::createOperator);
    if (sinks.size() == 1) {
      buffered.run(operators);
    } else {
      exchangeRows(node, PartitionedOperators.getKeys(node), buffered, operators);
    }
  }

  private void exchangeRows(
      Unary node, List<Column> keys, Pipeline input, List<BatchSink> operators) {
    LocalExchange exchange =
        new LocalExchange(
            executor.analysis.getFields(node.input()),
            Column.findIndexes(keys, node.input().outputs()),
            operators.size(),
            executor.context.getBatchRowCount(),
            executor.context.createReservation());
    executor.fork(() -> input.run(LaneSinks.wrapEach(operators, _ -> exchange.openSender())));
    executor.drainReaders(
        IntStream.range(0, operators.size()).mapToObj(exchange::openReceiver).toList(), operators);
  }

  /** All lanes sort and merge, into lane 0's sink, so that later operators keep the order. */
  private void sortRows(Sort node, Pipeline input, List<BatchSink> sinks) {
    ParallelSort sort =
        new ParallelSort(node, executor.analysis.getFields(node.input()), executor.context);
    input.run(LaneSinks.wrapEach(sinks, _ -> sort.openInput()));
    sort.emitRows(sinks.getFirst(), task -> executor.runLanes(_ -> task.run()));
    executor.runLanes(lane -> sinks.get(lane).finish());
  }

  private List<BatchSink> createOperators(Unary node, int task, List<BatchSink> sinks) {
    return LaneSinks.wrapEach(sinks, sink -> createOperator(node, task, sink));
  }

  private BatchSink createOperator(Unary node, int task, BatchSink sink) {
    OperatorContext context = executor.context;
    List<Column> columns = node.input().outputs();
    List<Field> fields = executor.analysis.getFields(node.input());
    return switch (node) {
      case Filter filter -> FilterOperator.create(filter, sink);
      case Project project -> new ProjectOperator(List.of(project.expressions()), columns, sink);
      case Expand expand -> new ProjectOperator(expand.projections(), columns, sink);
      // Its input was gathered on task 0; elsewhere it would invent a row from no input.
      case Aggregate total when total.keys().isEmpty() && !total.partial() && task != 0 -> sink;
      case Aggregate aggregate -> AggregationOperator.create(aggregate, fields, context, sink);
      case Sort sort -> SortOperator.create(sort, fields, context, sink);
      case TopFilter top -> new TopFilterOperator(top, context, sink);
      case RankFilter filter -> RankFilterOperator.createPartial(filter, fields, context, sink);
      case Window window -> WindowOperator.create(window, fields, context, sink);
      case Shared _, PerBucket _, Exchange _ ->
          throw new IllegalArgumentException("not an operator: " + node);
    };
  }
}
