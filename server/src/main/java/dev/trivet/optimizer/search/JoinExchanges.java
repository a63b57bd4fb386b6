package dev.trivet.optimizer.search;

import dev.trivet.optimizer.cost.CostModel;
import dev.trivet.optimizer.cost.Tasks;
import dev.trivet.optimizer.cost.Work;
import dev.trivet.optimizer.estimate.FrequentKeys;
import dev.trivet.optimizer.estimate.FrequentKeys.FrequentKey;
import dev.trivet.plan.Column;
import dev.trivet.plan.Routing;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** The exchanges that bring a join's inputs together. */
final class JoinExchanges {
  /** A key is hot if it alone adds this much to one task's even share. */
  private static final double HOT_KEY_TASK_SHARE = 0.3;

  private final CostModel model;

  private final JoinProblem problem;
  private final FrequentKeys finder;
  private final Map<JoinProblem.Side, List<FrequentKey>> frequentKeys =
      new EnumMap<>(JoinProblem.Side.class);

  JoinExchanges(SearchContext context, JoinProblem problem) {
    this.problem = problem;
    model = context.model();
    finder = context.estimator().getFrequentKeys();
  }

  /**
   * Sends {@code build} to every worker. An underestimate costs a broadcast far more than any other
   * step, so its time is priced at {@code pessimisticRowCount}.
   */
  Candidate broadcast(Candidate build, double pessimisticRowCount) {
    return new Candidate(
        new Step.Transfer(build, new Routing.Broadcast((long) build.size().getEncodedBytes())),
        build.size(),
        Distribution.ofTasks(model.getEveryWorker()),
        build
            .cost()
            .addStage(model.getBroadcastWork(build.size().withRowCount(pessimisticRowCount)), 0),
        build.sourceIds());
  }

  /** Sends one side's rows to the owners of {@code keys} among {@code tasks}. */
  Candidate repartition(
      Candidate input, JoinProblem.Side side, List<JoinProblem.Key> keys, Tasks tasks) {
    if (tasks.isSingle()) {
      return input.gather(model);
    }
    List<Column> columns = new ArrayList<>(keys.size());
    List<BitSet> equalIds = new ArrayList<>(keys.size());

    boolean hasNulls = false;
    boolean nullSafe = false;
    for (JoinProblem.Key key : keys) {
      JoinProblem.Operand operand = key.getOperand(side);
      columns.add(operand.column());
      equalIds.add(operand.equalIds());

      hasNulls |=
          operand.estimate().nullFraction() > 0 || !(operand.definition() instanceof Column);
      nullSafe |= key.nullSafe();
    }
    boolean nullKeysLocal = hasNulls && !nullSafe;
    Routing routing =
        new Routing.Hash(
            columns, tasks.owners(), tasks.taskCount(), nullKeysLocal, List.of(), false);
    return input.addExchange(
        routing,
        new Distribution(
            model.addSkew(tasks, estimateLargestFraction(side, keys)),
            equalIds,
            nullKeysLocal,
            false),
        model);
  }

  /** Returns the hashes of the probe keys that would overload one of {@code tasks}. */
  List<Long> findHotHashes(List<JoinProblem.Key> keys, Tasks tasks) {
    List<Long> hashes = new ArrayList<>();
    for (FrequentKey frequent :
        keys.equals(problem.keys())
            ? getFrequentKeys(JoinProblem.Side.PROBE)
            : findFrequentKeys(JoinProblem.Side.PROBE, keys)) {
      if (frequent.fraction() * tasks.taskCount() >= HOT_KEY_TASK_SHARE) {
        hashes.add(frequent.hash());
      }
    }
    return hashes;
  }

  /**
   * Repartitions one side, except that hot probe rows stay and their build rows go to every task.
   */
  Candidate repartitionAroundHotKeys(
      Candidate input,
      JoinProblem.Side side,
      List<JoinProblem.Key> keys,
      List<Long> hotHashes,
      Tasks tasks) {
    Routing routing =
        new Routing.Hash(
            keys.stream().map(key -> key.getOperand(side).column()).toList(),
            tasks.owners(),
            tasks.taskCount(),
            !isNullSafe(),
            hotHashes,
            side == JoinProblem.Side.BUILD);
    if (side == JoinProblem.Side.PROBE) {
      return input.addExchange(routing, Distribution.ofTasks(tasks), model);
    }
    double hotFraction = Math.min(1, estimateLargestFraction(side, keys) * hotHashes.size());
    Candidate sent =
        input.addExchange(routing, Distribution.ofTasks(model.addSkew(tasks, hotFraction)), model);
    if (!input.getTasks().hasSameOwners(tasks)
        || !problem.findPartitioningKeys(input.distribution(), side).equals(keys)) {
      return sent;
    }
    // The other rows are on their tasks already, so only the hot ones cross a link.
    Work work =
        Work.ofCpu(model.getRepartitionWork(input.size(), tasks, tasks).cpuSeconds())
            .add(
                model.getBroadcastWork(
                    input.size().withRowCount(hotFraction * input.size().rowCount())));
    return new Candidate(
        sent.step(),
        sent.size(),
        sent.distribution(),
        input.cost().addStage(work, 0),
        sent.sourceIds());
  }

  /** Returns the part of one side's rows that has the most frequent value of {@code keys}. */
  private double estimateLargestFraction(JoinProblem.Side side, List<JoinProblem.Key> keys) {
    double independentFraction = 1;
    for (JoinProblem.Key key : keys) {
      independentFraction *= key.getOperand(side).estimate().getLargestFraction();
    }
    // Rows that agree on all of the join's keys also agree on some of them.
    List<FrequentKey> frequent = getFrequentKeys(side);
    return Math.max(independentFraction, frequent.isEmpty() ? 0 : frequent.getFirst().fraction());
  }

  private List<FrequentKey> getFrequentKeys(JoinProblem.Side side) {
    return frequentKeys.computeIfAbsent(side, _ -> findFrequentKeys(side, problem.keys()));
  }

  private List<FrequentKey> findFrequentKeys(JoinProblem.Side side, List<JoinProblem.Key> keys) {
    return finder.find(
        problem.estimator(),
        side == JoinProblem.Side.PROBE ? problem.probeMask() : problem.buildMask(),
        JoinProblem.getDefinitions(keys, side),
        isNullSafe());
  }

  private boolean isNullSafe() {
    for (JoinProblem.Key key : problem.keys()) {
      if (key.nullSafe()) {
        return true;
      }
    }
    return false;
  }
}
