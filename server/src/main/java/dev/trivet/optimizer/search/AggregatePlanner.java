package dev.trivet.optimizer.search;

import dev.trivet.execution.aggregation.ReductionPolicy;
import dev.trivet.execution.aggregation.SplitAggregates;
import dev.trivet.execution.partition.PartitionedInput;
import dev.trivet.optimizer.cost.CostModel;
import dev.trivet.optimizer.cost.CpuCosts;
import dev.trivet.optimizer.cost.Tasks;
import dev.trivet.optimizer.cost.Work;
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

  /** A partial aggregate with more of the memory may leave too little for the final one. */
  private static final double MAX_PARTIAL_MEMORY_FRACTION = 0.25;

  /** A lane's table stays in the processor's caches with this many groups. */
  private static final double MAX_CACHED_GROUP_COUNT = 1 << 16;

  /** A larger table is partitioned, which costs about as much as the cache misses of this one. */
  private static final double MAX_TABLE_BYTES = 4 << 20;

  /** Rows are buffered unless they exceed the free memory by more than an estimation error. */
  private static final double MAX_BUFFER_OVERSIZE = 1.5;

  private final CostModel model;
  private final Aggregate aggregate;
  private final Estimate input;
  private final double keyCombinationCount;
  private final double largestGroupFraction;
  private final RowSize outputSize;
  private final @Nullable SplitAggregates split;
  private final Frontier results;

  AggregatePlanner(SearchContext context, Aggregate aggregate) {

    this.aggregate = aggregate;
    model = context.model();
    input = context.estimator().estimate(aggregate.input());
    keyCombinationCount =
        context.estimator().countKeyCombinations(aggregate.input(), aggregate.keys());
    largestGroupFraction = input.findLargestFraction(aggregate.keys());
    outputSize = context.estimator().estimateSize(aggregate);
    split = SplitAggregates.split(aggregate.calls(), context.allocator());
    results = new Frontier(context);
  }

  /**
   * Plans the aggregate. Partitioned by one of {@code keyLists}, its output would need no exchange
   * for a later operator.
   */
  Frontier plan(Frontier inputs, List<List<Column>> keyLists) {
    for (Candidate candidate : inputs.getCandidates()) {
      if (candidate.distribution().keepsGroupsTogether(aggregate.keys())) {
        results.add(aggregateLocally(candidate));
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
      boolean isReduced =
          partial != null
              && partial.size().rowCount()
                  <= MAX_PARTIAL_OUTPUT_FRACTION * narrowed.size().rowCount()
                      + countLanes(narrowed);
      if (partial != null) {
        // A step that combines only a hot group does not protect an exchange by fewer keys.
        addExchanged(partial, isReduced ? keyLists : List.of(), /* isPartial= */ true);
      }
      boolean isCostly =
          partial == null
              || !isReduced
              || partial.cost().heldBytes() - narrowed.cost().heldBytes() > getMaxPartialBytes();
      // No statistic excludes that a computed key is NULL, or has one value, in most rows.
      if (partial == null || (isCostly && !hasComputedKey())) {
        addExchanged(narrowed, keyLists, /* isPartial= */ false);
      }
    }
    return results.trim();
  }

  /**
   * The lanes of a task exchange rows before a final step, so a partial step pays here too. It is
   * judged by the groups of all lanes together, since a group's rows are usually stored together.
   */
  private Candidate aggregateLocally(Candidate candidate) {
    boolean needsReduction = model.getLaneCount() > 1 || needsRunsCombined(candidate);
    boolean mayReduce =
        aggregate.keys().isEmpty()
            || hasComputedKey()
            || hasHotGroup(candidate)
            || outputSize.rowCount()
                <= getMaxLocalGroupFraction(candidate) * candidate.size().rowCount();
    if (split == null || !needsReduction || !mayReduce) {
      return addFinalStep(candidate, /* isPartial= */ false);
    }
    int laneCount = countLanes(candidate);
    double laneGroupCount =
        Math.min(
            outputSize.rowCount() / candidate.getTasks().taskCount(),
            MAX_PARTIAL_OUTPUT_FRACTION * candidate.size().rowCount() / laneCount);
    return addFinalStep(
        addPartialTables(candidate, split.partialCalls(), laneGroupCount, candidate.distribution()),
        /* isPartial= */ true);
  }

  /** Many groups in no stored order are partitioned by either step, so one step suffices. */
  private double getMaxLocalGroupFraction(Candidate candidate) {
    return candidate.distribution().bucketLocal()
            || needsRunsCombined(candidate)
            || outputSize.rowCount() <= MAX_CACHED_GROUP_COUNT * candidate.getTasks().taskCount()
        ? MAX_PARTIAL_OUTPUT_FRACTION
        : 1.0 / PartitionedInput.MAX_ROWS_PER_GROUP;
  }

  /** Returns whether the rows are too many to buffer, but those of a group are likely adjacent. */
  private boolean needsRunsCombined(Candidate candidate) {
    return !canBufferRows(candidate)
        && candidate.distribution().keepsGroupsTogether(aggregate.keys())
        && candidate.hasStoredOrder()
        && outputSize.rowCount() > MAX_CACHED_GROUP_COUNT * candidate.getTasks().taskCount();
  }

  /** A buffer that overflows has evicted the buffer cache, and leaves the hash table no memory. */
  private boolean canBufferRows(Candidate candidate) {
    RowSize rows = candidate.size();
    double rowBytes =
        Math.ceil(rows.packedBits() / Long.SIZE) * Long.BYTES + rows.stringBytes() + 1;
    return candidate.distribution().bucketLocal()
        || rows.rowCount() * rowBytes * candidate.getTasks().memoryFactor()
            <= MAX_BUFFER_OVERSIZE * (model.getMemoryLimitBytes() - candidate.cost().heldBytes());
  }

  private void addExchanged(Candidate candidate, List<List<Column>> keyLists, boolean isPartial) {
    List<Column> keys = aggregate.keys();
    RowSize rows = candidate.size();
    Tasks tasks =
        keys.isEmpty()
            ? model.getSingleTask()
            : model.chooseReceivers(rows.getEncodedBytes(), rows.rowCount());
    results.add(addFinalStep(repartition(candidate, keys, tasks, isPartial), isPartial));
    for (List<Column> sharedKeys : keyLists) {
      if (keys.containsAll(sharedKeys)) {
        results.add(
            addFinalStep(
                repartition(candidate, sharedKeys, model.getScanTasks(), isPartial), isPartial));
      }
    }
  }

  /** All rows of one key value reach one task, and NULL is a value like any other. */
  private Candidate repartition(
      Candidate candidate, List<Column> keys, Tasks tasks, boolean isPartial) {
    double hotFraction = input.findLargestFraction(keys);
    if (isPartial) {
      // Each lane sends one row for each of the value's groups.
      List<Column> otherKeys =
          aggregate.keys().stream().filter(key -> !keys.contains(key)).toList();
      double rowCount = countLanes(candidate) * input.countKeyCombinations(otherKeys);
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
    double laneRowCount = candidate.size().rowCount() / countLanes(candidate);
    double laneGroupCount = Estimate.countDistinctDraws(keyCombinationCount, laneRowCount);
    if (hasComputedKey()) {
      // Its distinct count is only an upper bound, and a partial step that does not reduce bypasses
      // itself.
      laneGroupCount = Math.min(laneGroupCount, MAX_PARTIAL_OUTPUT_FRACTION * laneRowCount);
    }
    return aggregate.keys().isEmpty()
            || hasHotGroup(candidate)
            || laneGroupCount <= MAX_PARTIAL_OUTPUT_FRACTION * laneRowCount
        ? addPartialTables(
            candidate,
            split.partialCalls(),
            laneGroupCount,
            Distribution.ofTasks(candidate.getTasks()))
        : null;
  }

  /** Each lane has a table of its own. */
  private Candidate addPartialTables(
      Candidate candidate, List<AggregateCall> calls, double laneGroupCount, Distribution output) {
    int laneCount = countLanes(candidate);
    Tasks tasks = candidate.getTasks();
    List<Column> outputs =
        PlanNodes.concat(aggregate.keys(), calls.stream().map(AggregateCall::output).toList());
    RowSize partialSize = input.getSize(outputs).withRowCount(laneGroupCount * laneCount);
    double tableGroupCount =
        output.bucketLocal() || needsRunsCombined(candidate)
            ? Math.min(
                ReductionPolicy.MAX_GROUP_COUNT,
                laneGroupCount * tasks.taskCount() / model.getBucketCount())
            : laneGroupCount;
    double workerBytes =
        partialSize.withRowCount(tableGroupCount * laneCount).getTableBytes()
            * tasks.memoryFactor();
    workerBytes = hasComputedKey() ? Math.min(workerBytes, getMaxPartialBytes()) : workerBytes;
    double residentFraction = model.getResidentFraction(candidate.cost().heldBytes(), workerBytes);
    // A table that does not fit is flushed whenever it is full, and then reduces less.
    partialSize =
        partialSize.withRowCount(
            Math.min(
                candidate.size().rowCount(),
                partialSize.rowCount() / Math.max(0.01, residentFraction)));
    Work work =
        tasks.getCpuWork(getAggregationNanos(candidate.size(), partialSize, laneCount, calls));
    return new Candidate(
        new Step.Operator(
            candidate, node -> new Aggregate(node, aggregate.keys(), calls, true), false),
        partialSize,
        output,
        candidate.cost().addStage(work, workerBytes * residentFraction),
        output.bucketLocal() ? candidate.sourceIds() : new BitSet());
  }

  private double getMaxPartialBytes() {
    return MAX_PARTIAL_MEMORY_FRACTION * model.getMemoryLimitBytes();
  }

  private int countLanes(Candidate candidate) {
    return candidate.getTasks().taskCount() * model.getLaneCount();
  }

  /**
   * Returns whether one group has more than a lane's share of the rows, and several on each lane.
   */
  private boolean hasHotGroup(Candidate candidate) {
    double laneCount = countLanes(candidate);
    return largestGroupFraction
        > Math.max(1 / laneCount, 2 * laneCount / candidate.size().rowCount());
  }

  private boolean hasComputedKey() {
    return aggregate.keys().stream().anyMatch(key -> input.getColumn(key).origin() == null);
  }

  private Candidate addFinalStep(Candidate candidate, boolean isPartial) {
    Map<Column, Expression> definitions = split != null && isPartial ? split.results() : Map.of();
    List<AggregateCall> calls = split != null && isPartial ? split.finalCalls() : aggregate.calls();
    UnaryOperator<PlanNode> factory =
        node ->
            PlanNodes.defineColumns(
                new Aggregate(node, aggregate.keys(), calls, false, canBufferRows(candidate)),
                aggregate.outputs(),
                definitions);
    Distribution distribution = candidate.distribution();
    Tasks tasks = distribution.tasks();
    int tableCount =
        model.getLaneCount()
            * (distribution.bucketLocal() ? model.getBucketCount() : tasks.taskCount());
    double cpuNanos =
        model.addLaneSkew(
            getAggregationNanos(candidate.size(), outputSize, tableCount, calls),
            isPartial ? 1 / outputSize.rowCount() : largestGroupFraction,
            tasks);
    if (distribution.bucketLocal()) {
      return candidate.addBucketOperator(
          factory, outputSize, cpuNanos, outputSize.getTableBytes(), model);
    }

    double stateBytes =
        split == null ? candidate.size().getTableBytes() : outputSize.getTableBytes();
    return candidate.addBlockingOperator(
        factory, outputSize, distribution, cpuNanos, stateBytes, model);
  }

  private double getAggregationNanos(
      RowSize rows, RowSize groups, int tableCount, List<AggregateCall> calls) {
    double tableBytes = Math.min(MAX_TABLE_BYTES, groups.getTableBytes() / tableCount);
    // Each call's states are an array of their own, about half as large as the table's slots.
    double cacheMissNanos =
        CpuCosts.getLookupNanos(rows.rowCount(), 0, tableBytes)
            - CpuCosts.getLookupNanos(rows.rowCount(), 0, 0);
    return CpuCosts.getLookupNanos(rows.rowCount(), aggregate.keys().size(), tableBytes)
        + CpuCosts.getExpressionNanos(rows.rowCount(), calls.size())
        + cacheMissNanos * calls.size() / 2
        + rows.rowCount() * WideKeys.getLookupNanos(aggregate.keys(), input)
        + CpuCosts.getBuildNanos(groups, tableBytes);
  }
}
