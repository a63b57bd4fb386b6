package dev.trivet.optimizer.search;

import dev.trivet.execution.aggregation.SplitAggregates;
import dev.trivet.optimizer.cost.CostModel;
import dev.trivet.optimizer.cost.CpuCosts;
import dev.trivet.optimizer.cost.Tasks;
import dev.trivet.optimizer.cost.Work;
import dev.trivet.optimizer.estimate.ColumnEstimate;
import dev.trivet.optimizer.estimate.Estimate;
import dev.trivet.optimizer.estimate.RowSize;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Plans one aggregate: locally, or after an exchange with or without a partial step before it. */
final class AggregatePlanner {
  /** A partial aggregate that keeps more of its rows costs more CPU than it saves. */
  private static final double MAX_PARTIAL_OUTPUT_FRACTION = 0.6;

  private final CostModel model;
  private final Aggregate aggregate;
  private final Estimate input;
  private final double keyCombinationCount;
  private final RowSize outputSize;
  private final @Nullable SplitAggregates split;
  private final Frontier results;

  AggregatePlanner(SearchContext context, Aggregate aggregate) {

    this.aggregate = aggregate;
    model = context.model();
    input = context.estimator().estimate(aggregate.input());
    keyCombinationCount =
        context.estimator().countKeyCombinations(aggregate.input(), aggregate.keys());
    outputSize = context.estimator().estimateSize(aggregate);
    split = SplitAggregates.split(aggregate.calls(), context.allocator());
    results = new Frontier(context);
  }

  /**
   * Plans the aggregate. Partitioned by one of {@code colocatingKeys}, its output would join a
   * table locally.
   */
  Frontier plan(Frontier inputs, List<List<Column>> colocatingKeys) {
    for (Candidate candidate : inputs.getCandidates()) {
      if (candidate.distribution().keepsGroupsTogether(aggregate.keys())) {
        results.add(addFinalStep(candidate, aggregate.calls()));
      }
    }
    for (Candidate candidate : inputs.getExchangeSources()) {
      if (candidate.distribution().isSingle()) {
        continue;
      }
      List<Column> read = PlanNodes.findInputColumns(aggregate.keys(), aggregate.calls());
      Candidate narrowed =
          candidate.addOperator(
              node -> PlanNodes.selectColumns(node, read),
              input.getSize(read),
              candidate.distribution(),
              0);
      Candidate partial = addPartialStep(narrowed);
      if (partial != null && split != null) {
        addExchanged(partial, split.finalCalls(), colocatingKeys, /* isPartial= */ true);
      }
      if (partial == null
          || partial.size().rowCount()
              > MAX_PARTIAL_OUTPUT_FRACTION * narrowed.size().rowCount()
                  + narrowed.getTasks().taskCount()) {
        addExchanged(narrowed, aggregate.calls(), colocatingKeys, /* isPartial= */ false);
      }
    }
    return results.trim();
  }

  private void addExchanged(
      Candidate candidate,
      List<AggregateCall> calls,
      List<List<Column>> colocatingKeys,
      boolean isPartial) {
    List<Column> keys = aggregate.keys();
    RowSize rows = candidate.size();
    Tasks tasks =
        keys.isEmpty()
            ? model.getSingleTask()
            : model.chooseReceivers(rows.getEncodedBytes(), rows.rowCount());
    results.add(addFinalStep(repartition(candidate, keys, tasks, isPartial), calls));
    for (List<Column> colocating : colocatingKeys) {
      if (keys.containsAll(colocating)) {
        results.add(
            addFinalStep(
                repartition(candidate, colocating, model.getScanTasks(), isPartial), calls));
      }
    }
  }

  /** All rows of one key value reach one task, and NULL is a value like any other. */
  private Candidate repartition(
      Candidate candidate, List<Column> keys, Tasks tasks, boolean isPartial) {
    double hotFraction = 1;
    for (Column key : keys) {
      ColumnEstimate column = input.getColumn(key);
      hotFraction *= Math.max(column.nullFraction(), column.getLargestFraction());
    }
    if (isPartial) {
      // Each task sends one row for each of the value's groups.
      List<Column> otherKeys =
          aggregate.keys().stream().filter(key -> !keys.contains(key)).toList();
      double rowCount = candidate.getTasks().taskCount() * input.countKeyCombinations(otherKeys);
      hotFraction = Math.min(hotFraction, rowCount / candidate.size().rowCount());
    }
    double largestFraction =
        Math.max(
            hotFraction, 1 / Math.min(outputSize.rowCount(), input.countKeyCombinations(keys)));
    return candidate.repartition(keys, model.addSkew(tasks, largestFraction), model);
  }

  /** Returns null if a partial step is impossible or would not reduce the rows. */
  private @Nullable Candidate addPartialStep(Candidate candidate) {
    if (split == null) {
      return null;
    }
    int taskCount = candidate.getTasks().taskCount();
    double taskRowCount = candidate.size().rowCount() / taskCount;
    double taskGroupCount = Estimate.countDistinctDraws(keyCombinationCount, taskRowCount);
    if (hasComputedKey()) {
      // Its distinct count is only an upper bound, and a partial step that does not reduce bypasses
      // itself.
      taskGroupCount = Math.min(taskGroupCount, MAX_PARTIAL_OUTPUT_FRACTION * taskRowCount);
    }
    if (!aggregate.keys().isEmpty()
        && taskGroupCount > MAX_PARTIAL_OUTPUT_FRACTION * taskRowCount) {
      return null;
    }
    List<AggregateCall> calls = split.partialCalls();
    List<Column> outputs =
        PlanNodes.concat(aggregate.keys(), calls.stream().map(AggregateCall::output).toList());
    RowSize partialSize = input.getSize(outputs).withRowCount(taskGroupCount * taskCount);
    double workerBytes = partialSize.getTableBytes() * candidate.getTasks().memoryFactor();
    double residentFraction = model.getResidentFraction(candidate.cost().heldBytes(), workerBytes);
    // A table that does not fit is flushed whenever it is full, and then reduces less.
    partialSize =
        partialSize.withRowCount(
            Math.min(
                candidate.size().rowCount(),
                partialSize.rowCount() / Math.max(0.01, residentFraction)));
    Work work =
        candidate
            .getTasks()
            .getCpuWork(getAggregationNanos(candidate.size(), partialSize, taskCount, calls));
    return new Candidate(
        new Step.Operator(
            candidate, node -> new Aggregate(node, aggregate.keys(), calls, true), false),
        partialSize,
        Distribution.ofTasks(candidate.getTasks()),
        candidate.cost().addStage(work, workerBytes * residentFraction),
        new BitSet());
  }

  private boolean hasComputedKey() {
    return aggregate.keys().stream().anyMatch(key -> input.getColumn(key).origin() == null);
  }

  private Candidate addFinalStep(Candidate candidate, List<AggregateCall> calls) {
    Map<Column, Expression> definitions =
        split == null || calls.equals(aggregate.calls()) ? Map.of() : split.results();
    UnaryOperator<PlanNode> factory =
        node ->
            PlanNodes.defineColumns(
                new Aggregate(node, aggregate.keys(), calls, false),
                aggregate.outputs(),
                definitions);
    Distribution distribution = candidate.distribution();
    Tasks tasks = distribution.tasks();
    if (distribution.bucketLocal()) {
      double cpuNanos =
          getAggregationNanos(candidate.size(), outputSize, model.getBucketCount(), calls);
      return candidate.addBucketOperator(
          factory, outputSize, cpuNanos, outputSize.getTableBytes(), model);
    }
    double cpuNanos = getAggregationNanos(candidate.size(), outputSize, tasks.taskCount(), calls);
    double stateBytes =
        split == null ? candidate.size().getTableBytes() : outputSize.getTableBytes();
    return candidate.addBlockingOperator(
        factory, outputSize, distribution, cpuNanos, stateBytes, model);
  }

  private double getAggregationNanos(
      RowSize rows, RowSize groups, int tableCount, List<AggregateCall> calls) {
    double tableBytes = groups.getTableBytes() / tableCount;
    return CpuCosts.getLookupNanos(rows.rowCount(), aggregate.keys().size(), tableBytes)
        + CpuCosts.getExpressionNanos(rows.rowCount(), calls.size())
        + CpuCosts.getBuildNanos(groups, tableBytes);
  }
}
