package dev.trivet.optimizer.search;

import dev.trivet.optimizer.cost.Cost;
import dev.trivet.optimizer.cost.CostModel;
import dev.trivet.optimizer.cost.Tasks;
import dev.trivet.optimizer.cost.Work;
import dev.trivet.optimizer.estimate.RowSize;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.Routing;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * One way to compute a relation.
 *
 * @param sourceIds the columns of the scan that feeds the open pipeline, which a runtime filter can
 *     test
 */
record Candidate(Step step, RowSize size, Distribution distribution, Cost cost, BitSet sourceIds) {
  Tasks getTasks() {
    return distribution.tasks();
  }

  /** Adds an operator that handles each row as it passes. */
  Candidate addOperator(
      UnaryOperator<PlanNode> factory, RowSize outputSize, Distribution output, double cpuNanos) {
    return new Candidate(
        new Step.Operator(this, factory, false),
        outputSize,
        output,
        cost.addStage(getTasks().getCpuWork(cpuNanos), 0),
        sourceIds);
  }

  /**
   * Adds an operator that emits nothing until it has seen all rows, and that spills the part of its
   * {@code stateBytes} which does not fit.
   */
  Candidate addBlockingOperator(
      UnaryOperator<PlanNode> factory,
      RowSize outputSize,
      Distribution output,
      double cpuNanos,
      double stateBytes,
      CostModel model) {
    double workerBytes = stateBytes * getTasks().memoryFactor();
    double residentFraction = model.getResidentFraction(cost.heldBytes(), workerBytes);
    Work work =
        getTasks()
            .getCpuWork(cpuNanos)
            .add(CostModel.getFileWork(size, getTasks()).multiply(2 * (1 - residentFraction)));
    return new Candidate(
        new Step.Operator(this, factory, false),
        outputSize,
        output.endBucketLocality(),
        cost.closePipeline(work, workerBytes * residentFraction),
        new BitSet());
  }

  /**
   * Adds an operator that runs once for each bucket, and holds that bucket's part of {@code
   * stateBytes}.
   */
  Candidate addBucketOperator(
      UnaryOperator<PlanNode> factory,
      RowSize outputSize,
      double cpuNanos,
      double stateBytes,
      CostModel model) {
    Tasks tasks = getTasks();
    double workerBytes =
        stateBytes / model.getBucketCount() * tasks.taskCount() * tasks.memoryFactor();
    return new Candidate(
        new Step.Operator(this, factory, true),
        outputSize,
        distribution,
        cost.addStage(tasks.getCpuWork(cpuNanos), workerBytes),
        sourceIds);
  }

  /** Sends the rows to {@code target} by {@code routing}. */
  Candidate addExchange(Routing routing, Distribution target, CostModel model) {
    Work work = model.getRepartitionWork(size, getTasks(), target.tasks());
    Cost total =
        cost.addStage(work, 0).addFixedWork(model.getMessageWork(getTasks(), target.tasks()));
    return new Candidate(new Step.Transfer(this, routing), size, target, total, sourceIds);
  }

  /** Returns this candidate with all rows on task 0. */
  Candidate gather(CostModel model) {
    return distribution.isSingle()
        ? this
        : addExchange(new Routing.Gather(), Distribution.ofTasks(model.getSingleTask()), model);
  }

  /** Sends rows with equal {@code keys}, NULLs included, to the same one of {@code tasks}. */
  Candidate repartition(List<Column> keys, Tasks tasks, CostModel model) {
    if (tasks.isSingle()) {
      return gather(model);
    }
    Routing routing =
        new Routing.Hash(keys, tasks.owners(), tasks.taskCount(), false, List.of(), false);
    return addExchange(
        routing, new Distribution(tasks, Distribution.createKeys(keys), false, false), model);
  }

  /**
   * Ends the fragment here. Each task stores its rows, {@code residentFraction} of them in memory.
   */
  Candidate materialize(double residentFraction) {
    Work fileWork = CostModel.getFileWork(size, getTasks());
    Work work =
        new Work(fileWork.diskSeconds() * (1 - residentFraction), 0, 0, fileWork.cpuSeconds());
    double residentBytes = getWorkerBytes() * residentFraction;
    return new Candidate(
        new Step.Materialize(this, residentFraction, work),
        size,
        distribution.endBucketLocality(),
        cost.addStage(work, residentBytes).endFragment(work, residentBytes),
        new BitSet());
  }

  /**
   * Returns the part of the stored rows that can stay in memory, beside this fragment and the next.
   */
  double findResidentFraction(CostModel model) {
    double reservedBytes = Math.max(cost.heldBytes(), 0.6 * model.getMemoryLimitBytes());
    return model.getResidentFraction(reservedBytes, getWorkerBytes());
  }

  /** Returns the read of this stored output, which a run has committed with {@code actualSize}. */
  Candidate reread(Step read, RowSize actualSize) {
    double ratio = actualSize.rowCount() / size.rowCount();
    Cost readCost =
        Cost.ofSource(cost.fixedWork().multiply(ratio))
            .addStage(Work.NONE, cost.heldBytes() * ratio);
    return new Candidate(read, actualSize, distribution, readCost, new BitSet());
  }

  /** Returns whether the rows are still on the task that scanned them, and roughly in its order. */
  boolean hasStoredOrder() {
    return switch (step) {
      case Step.Source source -> source.node() instanceof PlanNode.Scan;
      case Step.Operator operator -> !sourceIds.isEmpty() && operator.input().hasStoredOrder();
      case Step.HashJoin join -> join.probe().hasStoredOrder();
      case Step.Transfer transfer ->
          transfer.routing() instanceof Routing.Lookup && transfer.input().hasStoredOrder();
      case Step.Materialize _, Step.Concatenate _ -> false;
    };
  }

  /** Returns this candidate without its last step, if that is an exchange. */
  Candidate skipTransfer() {
    return step instanceof Step.Transfer transfer ? transfer.input() : this;
  }

  Candidate withSize(RowSize newSize) {
    return new Candidate(step, newSize, distribution, cost, sourceIds);
  }

  Candidate withDistribution(Distribution newDistribution) {
    return new Candidate(step, size, newDistribution, cost, sourceIds);
  }

  private double getWorkerBytes() {
    return size.getEncodedBytes() * getTasks().memoryFactor();
  }
}
