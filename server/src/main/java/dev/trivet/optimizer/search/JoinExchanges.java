package dev.trivet.optimizer.search;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.KeyHasher;
import dev.trivet.columnar.LongVector;
import dev.trivet.optimizer.cost.CostModel;
import dev.trivet.optimizer.cost.Lanes;
import dev.trivet.optimizer.estimate.ColumnEstimate;
import dev.trivet.plan.Column;
import dev.trivet.plan.Routing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** The exchanges that bring a join's inputs together. */
final class JoinExchanges {
  /** A key is hot if it alone adds this much to one lane's even share. */
  private static final double HOT_KEY_LANE_SHARE = 0.3;

  private final CostModel model;

  JoinExchanges(CostModel model) {
    this.model = model;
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
    double largestFraction = 1;
    boolean hasNulls = false;
    boolean nullSafe = false;
    for (JoinTask.Key key : keys) {
      JoinTask.Operand operand = key.getOperand(side);
      columns.add(operand.column());
      equalIds.add(operand.equalIds());
      largestFraction *= operand.estimate().getLargestFraction();
      hasNulls |= operand.estimate().nullFraction() > 0;
      nullSafe |= key.nullSafe();
    }
    boolean nullKeysLocal = hasNulls && !nullSafe;
    Routing routing =
        new Routing.Hash(
            columns, lanes.owners(), lanes.laneCount(), nullKeysLocal, List.of(), false);
    return input.addExchange(
        routing,
        new Distribution(model.addSkew(lanes, largestFraction), equalIds, nullKeysLocal, false),
        model);
  }

  /** Returns the probe values of {@code key} that would overload one of {@code lanes}. */
  static List<Long> findHotValues(JoinTask.Key key, Lanes lanes) {
    List<ColumnEstimate.FrequentValue> frequentValues = key.probe().estimate().frequentValues();
    if (frequentValues.isEmpty()
        || frequentValues.getFirst().fraction() * lanes.laneCount() < HOT_KEY_LANE_SHARE) {
      return List.of();
    }
    return frequentValues.stream()
        .filter(frequent -> frequent.fraction() * lanes.laneCount() >= HOT_KEY_LANE_SHARE)
        .map(ColumnEstimate.FrequentValue::value)
        .toList();
  }

  /**
   * Repartitions one side, except that hot probe rows stay and their build rows go to every lane.
   */
  Candidate repartitionAroundHotKeys(
      Candidate input, JoinTask.Side side, JoinTask.Key key, List<Long> hotValues, Lanes lanes) {
    JoinTask.Operand operand = key.getOperand(side);
    long[] values = hotValues.stream().mapToLong(Long::longValue).toArray();
    long[] hashes =
        new KeyHasher(List.of(operand.column().type()), new int[] {0})
            .hash(new Batch(values.length, new LongVector(values, null)));
    Routing routing =
        new Routing.Hash(
            List.of(operand.column()),
            lanes.owners(),
            lanes.laneCount(),
            !key.nullSafe(),
            Arrays.stream(hashes, 0, values.length).boxed().toList(),
            side == JoinTask.Side.BUILD);
    Lanes receivers = lanes;
    if (side == JoinTask.Side.BUILD) {
      double hotFraction = operand.estimate().getLargestFraction() * values.length;
      receivers = model.addSkew(lanes, Math.min(1, hotFraction));
    }
    return input.addExchange(routing, Distribution.ofLanes(receivers), model);
  }
}
