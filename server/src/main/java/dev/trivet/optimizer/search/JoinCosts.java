package dev.trivet.optimizer.search;

import dev.trivet.optimizer.PlannerSettings.Strategy;
import dev.trivet.optimizer.cost.Cost;
import dev.trivet.optimizer.cost.CostModel;
import dev.trivet.optimizer.cost.CpuCosts;
import dev.trivet.optimizer.cost.Tasks;
import dev.trivet.optimizer.cost.Work;
import dev.trivet.optimizer.estimate.RowSize;
import dev.trivet.plan.JoinIndex;
import dev.trivet.plan.JoinType;
import java.util.function.DoubleFunction;

/** The cost and output distribution of one hash join whose inputs are already in place. */
final class JoinCosts {

  /** A global filter travels as the gaps between its sorted hashes. */
  private static final double MAX_SENT_FILTER_BITS_PER_KEY = 18;

  private static final double FILTER_BYTES_PER_KEY = 2;
  private static final double MAX_GLOBAL_FILTER_MATCH_FRACTION = 0.6;

  /**
   * A smaller table is replicated instead, which also filters and does not rely on the estimate.
   */
  private static final double MIN_GLOBAL_FILTER_TABLE_BYTES = 256 * 1024;

  /** A task builds the next bucket's table while it probes this one's. */
  private static final int CONCURRENT_BUCKET_COUNT = 2;

  /** The pool grants about this much more than the limit for plans. */
  private static final double MEMORY_SLACK_FRACTION = 0.05;

  /** Which rows one hash table holds. */
  enum Locality {
    REPLICATED,
    PER_TASK,
    PER_BUCKET
  }

  private JoinCosts() {}

  /** Returns the join, with a global runtime filter if that is faster. */
  static Candidate createJoin(
      SearchContext context,
      JoinProblem problem,
      Candidate probe,
      Candidate build,
      Locality locality) {
    CostModel model = context.model();
    Tasks tasks = probe.getTasks();
    IndexChoice indexChoice = problem.indexChoice();
    double totalBytes =
        build.size().getTableBytes()
            + build.size().rowCount() * indexChoice.indexes().size() * JoinIndex.BYTES_PER_ROW;
    double tableBytes =
        switch (locality) {
          case REPLICATED -> totalBytes;
          case PER_TASK -> totalBytes / tasks.taskCount();
          case PER_BUCKET -> totalBytes / model.getBucketCount();
        };
    double workerBytes =
        build.getTasks().memoryFactor()
            * (locality == Locality.PER_BUCKET
                ? tableBytes * tasks.taskCount() * CONCURRENT_BUCKET_COUNT
                : totalBytes);
    double freeBytes =
        model.getTableCapacityBytes(
            probe.cost().peakBytes() + build.cost().heldBytes(), build.size());
    TableMemory memory = TableMemory.allot(freeBytes, workerBytes, tableBytes);
    if (memory.spills()
        && probe.cost().heldBytes() > 0
        && context.settings().strategy() == Strategy.SEGMENTED_BY_MEMORY) {
      // The published rule: end the segment on disk when the next table does not fit.
      return createJoin(
          context,
          problem,
          probe.materialize(0),
          build,
          locality == Locality.PER_BUCKET ? Locality.PER_TASK : locality);
    }
    Work buildWork =
        build
            .getTasks()
            .getCpuWork(
                CpuCosts.getBuildNanos(build.size(), tableBytes)
                    + indexChoice.getBuildNanos(build.size().rowCount()));
    double outputNanos = getOutputNanos(problem, probe.size(), build.size());
    DoubleFunction<Work> probeWork =
        passFraction ->
            tasks.getCpuWork(
                outputNanos
                    + getLookupNanos(problem, probe.size().rowCount() * passFraction, tableBytes));
    Cost buildCost =
        locality == Locality.PER_BUCKET
            ? build.cost().addStage(buildWork, memory.heldBytes())
            : build.cost().closePipeline(buildWork, memory.heldBytes());
    Cost cost = probe.cost().combine(buildCost).addStage(probeWork.apply(1), 0);
    boolean globalFilter = false;
    if (locality != Locality.REPLICATED
        && context.usesRuntimeFilters()
        && ColocatedFilter.isAvailable(problem, probe, build)) {
      double passFraction =
          problem.estimateMatchFraction(problem.findFilterKeys(probe.sourceIds()));
      cost =
          filterScan(model, passFraction, probe, build.size().rowCount() * tableBytes / totalBytes)
              .combine(buildCost)
              .addStage(probeWork.apply(passFraction), 0);
    } else if (locality == Locality.PER_TASK
        && (totalBytes >= MIN_GLOBAL_FILTER_TABLE_BYTES || problem.type().tracksRightMatches())) {
      RangeFilter range =
          RangeFilter.chooseFilter(
              context, problem, problem.findFilterKeys(probe.sourceIds()), probe.size().rowCount());
      if (range != null) {
        cost =
            probe
                .cost()
                .filterSource(range.passFraction())
                .combine(buildCost)
                .addStage(probeWork.apply(range.passFraction()), 0);
      }
      if (canUseGlobalFilter(context, problem, probe, build)) {
        Cost filtered =
            applyGlobalFilter(model, problem, probe, build.size(), buildCost)
                .addStage(probeWork.apply(problem.matchFraction()), 0);
        globalFilter = filtered.getSeconds() < cost.getSeconds();
        cost = globalFilter ? filtered : cost;
      }
    }
    if (memory.spills()) {
      cost = addSpill(cost, probe, build, 1 - memory.residentFraction());
    }
    if (competeForMemory(model, probe, build)) {
      cost = addSpill(cost, probe, build, 1);
    }
    return new Candidate(
        new Step.HashJoin(
            problem,
            probe,
            build,
            locality == Locality.PER_BUCKET,
            globalFilter,
            memory.maxTableBytes()),
        problem.outputSize(),
        getDistribution(problem.type(), probe.distribution(), build.distribution(), locality),
        cost,
        probe.sourceIds());
  }

  /** Each further match of a probe row is one more access to the table. */
  private static double getLookupNanos(
      JoinProblem problem, double probeRowCount, double tableBytes) {
    double accessCount =
        problem.keys().isEmpty()
            ? probeRowCount
            : Math.max(probeRowCount, problem.outputSize().rowCount());
    return CpuCosts.getLookupNanos(accessCount, problem.keys().size(), tableBytes);
  }

  /**
   * Returns the time to test and emit the matches, which no runtime filter of this join reduces.
   */
  private static double getOutputNanos(JoinProblem problem, RowSize probe, RowSize build) {
    double pairCount =
        problem.keys().isEmpty()
            ? probe.rowCount() * build.rowCount()
            : Math.max(
                problem.outputSize().rowCount(),
                probe.rowCount() * problem.matchFraction() * countTestedRows(problem, build));
    // A join that keeps each probe row once passes the probe columns on without copying them.
    boolean keepsProbeRows =
        Math.abs(problem.outputSize().rowCount() - probe.rowCount()) < 0.01 * probe.rowCount();
    RowSize copied = keepsProbeRows ? build.withRowCount(probe.rowCount()) : problem.outputSize();
    return problem.indexChoice().getProbeNanos(problem, probe.rowCount(), pairCount)
        + CpuCosts.getCopyNanos(copied);
  }

  /**
   * Returns the build rows of one key, on each of which a residual is evaluated, or 1 if there is
   * none.
   */
  private static double countTestedRows(JoinProblem problem, RowSize build) {
    return problem.residual().isEmpty() ? 1 : build.rowCount() / problem.countBuildKeys();
  }

  /** Spilled partitions of both inputs are written during the join and read back after it. */
  private static Cost addSpill(
      Cost cost, Candidate probe, Candidate build, double spilledFraction) {
    Work fileWork =
        CostModel.getFileWork(probe.size(), probe.getTasks())
            .add(CostModel.getFileWork(build.size(), build.getTasks()))
            .multiply(spilledFraction);
    return cost.addStage(fileWork, 0).addSerialWork(fileWork);
  }

  /**
   * Each input was priced as if it had all memory, but both run at once. If their own operators do
   * not fit together, the pool refuses whichever asks last. That may be the join with the most
   * probe rows, so the search prices a whole further spill.
   */
  private static boolean competeForMemory(CostModel model, Candidate probe, Candidate build) {
    double probeBytes = probe.cost().peakBytes();
    double buildBytes = build.cost().peakBytes();
    double slackBytes = MEMORY_SLACK_FRACTION * model.getMemoryLimitBytes();
    return Math.min(probeBytes, buildBytes) > slackBytes
        && probeBytes + buildBytes > model.getMemoryLimitBytes() + slackBytes;
  }

  private static boolean canUseGlobalFilter(
      SearchContext context, JoinProblem problem, Candidate probe, Candidate build) {
    if (!context.usesRuntimeFilters()
        || problem.matchFraction() > MAX_GLOBAL_FILTER_MATCH_FRACTION
        || problem.type().keepsUnmatchedLeft()
        || build.size().rowCount() > context.model().getMaxFilterKeyCount()
        || probe.cost().streamWork().sendSeconds() == 0) {
      return false;
    }
    for (JoinProblem.Key key : problem.keys()) {
      if (key.nullSafe() || !key.probe().equalIds().intersects(probe.sourceIds())) {
        return false;
      }
    }
    return !problem.keys().isEmpty();
  }

  /** Every worker receives the build keys and tests its scan's rows against them. */
  private static Cost applyGlobalFilter(
      CostModel model, JoinProblem problem, Candidate probe, RowSize build, Cost buildCost) {
    double keyBits = 0;
    for (JoinProblem.Key key : problem.keys()) {
      keyBits += Math.log(key.build().estimate().keySpaceSize()) / Math.log(2) + 1;
    }
    RowSize keys =
        new RowSize(
            build.rowCount(),
            problem.keys().size(),
            Math.min(keyBits, MAX_SENT_FILTER_BITS_PER_KEY),
            0,
            0);
    double filterBytes = FILTER_BYTES_PER_KEY * keys.rowCount();
    Work spreadWork =
        model
            .getBroadcastWork(keys)
            .add(
                model
                    .getEveryWorker()
                    .getCpuWork(CpuCosts.getFilterTestNanos(keys.rowCount(), filterBytes)));
    return filterScan(model, problem.matchFraction(), probe, keys.rowCount())
        .combine(buildCost.closePipeline(spreadWork, buildCost.heldBytes() + filterBytes));
  }

  /**
   * Returns the cost of {@code probe} when a filter of {@code keyCount} keys tests its scan's rows.
   */
  private static Cost filterScan(
      CostModel model, double passFraction, Candidate probe, double keyCount) {
    double testNanos =
        CpuCosts.getFilterTestNanos(probe.size().rowCount(), FILTER_BYTES_PER_KEY * keyCount);
    return probe
        .cost()
        .filterSource(passFraction)
        .addFixedWork(model.getScanTasks().getCpuWork(testNanos));
  }

  /**
   * The rows stay where the side that the join preserves is. The other side's keys can become NULL.
   */
  private static Distribution getDistribution(
      JoinType type, Distribution probe, Distribution build, Locality locality) {
    if (locality == Locality.REPLICATED) {
      return probe;
    }
    if (type == JoinType.FULL) {
      return Distribution.ofTasks(probe.tasks());
    }
    Distribution preserved = type.tracksRightMatches() ? build : probe;
    boolean keepsUnmatchedRows = type.keepsUnmatchedLeft() || type.keepsUnmatchedRight();
    return new Distribution(
        probe.tasks(),
        preserved.keys(),
        preserved.nullsScattered() && keepsUnmatchedRows,
        locality == Locality.PER_BUCKET);
  }
}
