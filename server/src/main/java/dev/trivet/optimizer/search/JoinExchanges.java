package dev.trivet.optimizer.search;

import dev.trivet.optimizer.cost.CostModel;
import dev.trivet.optimizer.cost.Lanes;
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
  /** A key is hot if it alone adds this much to one lane's even share. */
  private static final double HOT_KEY_LANE_SHARE = 0.3;

  private final CostModel model;

  private final JoinTask task;
  private final FrequentKeys finder;
  private final Map<JoinTask.Side, List<FrequentKey>> frequentKeys =
      new EnumMap<>(JoinTask.Side.class);

  JoinExchanges(SearchContext context, JoinTask task) {
    this.task = task;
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
        Distribution.ofLanes(model.getEveryWorker()),
        build
            .cost()
            .addStage(model.getBroadcastWork(build.size().withRowCount(pessimisticRowCount)), 0),
        build.sourceIds());
  }

  /** Sends one side's rows to the owners of {@code keys} among {@code lanes}. */
  Candidate repartition(Candidate input, JoinTask.Side side, List<JoinTask.Key> keys, Lanes lanes) {
    if (lanes.isSingle()) {
      return input.gather(model);
    }
    List<Column> columns = new ArrayList<>(keys.size());
    List<BitSet> equalIds = new ArrayList<>(keys.size());

    boolean hasNulls = false;
    boolean nullSafe = false;
    for (JoinTask.Key key : keys) {
      JoinTask.Operand operand = key.getOperand(side);
      columns.add(operand.column());
      equalIds.add(operand.equalIds());

      hasNulls |= operand.estimate().nullFraction() > 0;
      nullSafe |= key.nullSafe();
    }
    boolean nullKeysLocal = hasNulls && !nullSafe;
    Routing routing =
        new Routing.Hash(
            columns, lanes.owners(), lanes.laneCount(), nullKeysLocal, List.of(), false);
    return input.addExchange(
        routing,
        new Distribution(
            model.addSkew(lanes, estimateLargestFraction(side, keys)),
            equalIds,
            nullKeysLocal,
            false),
        model);
  }

  /** Returns the hashes of the probe keys that would overload one of {@code lanes}. */
  List<Long> findHotHashes(Lanes lanes) {
    return getFrequentKeys(JoinTask.Side.PROBE).stream()
        .takeWhile(frequent -> frequent.fraction() * lanes.laneCount() >= HOT_KEY_LANE_SHARE)
        .map(FrequentKey::hash)
        .toList();
  }

  /**
   * Repartitions one side, except that hot probe rows stay and their build rows go to every lane.
   */
  Candidate repartitionAroundHotKeys(
      Candidate input, JoinTask.Side side, List<Long> hotHashes, Lanes lanes) {
    Routing routing =
        new Routing.Hash(
            task.keys().stream().map(key -> key.getOperand(side).column()).toList(),
            lanes.owners(),
            lanes.laneCount(),
            !isNullSafe(),
            hotHashes,
            side == JoinTask.Side.BUILD);
    Lanes receivers = lanes;
    if (side == JoinTask.Side.BUILD) {
      double hotFraction = estimateLargestFraction(side, task.keys()) * hotHashes.size();
      receivers = model.addSkew(lanes, Math.min(1, hotFraction));
    }
    return input.addExchange(routing, Distribution.ofLanes(receivers), model);
  }

  /** Returns the part of one side's rows that has the most frequent value of {@code keys}. */
  private double estimateLargestFraction(JoinTask.Side side, List<JoinTask.Key> keys) {
    double independentFraction = 1;
    for (JoinTask.Key key : keys) {
      independentFraction *= key.getOperand(side).estimate().getLargestFraction();
    }
    // Rows that agree on all of the join's keys also agree on some of them.
    List<FrequentKey> frequent = getFrequentKeys(side);
    return Math.max(independentFraction, frequent.isEmpty() ? 0 : frequent.getFirst().fraction());
  }

  private List<FrequentKey> getFrequentKeys(JoinTask.Side side) {
    return frequentKeys.computeIfAbsent(
        side,
        _ ->
            finder.find(
                task.estimator(),
                side == JoinTask.Side.PROBE ? task.probeMask() : task.buildMask(),
                task.keys().stream().map(key -> key.getOperand(side).definition()).toList(),
                isNullSafe()));
  }

  private boolean isNullSafe() {
    return task.keys().stream().anyMatch(JoinTask.Key::nullSafe);
  }
}
