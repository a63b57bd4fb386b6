package dev.trivet.optimizer.search;

import dev.trivet.optimizer.estimate.ColumnEstimate;
import dev.trivet.optimizer.estimate.JoinEstimator;
import dev.trivet.optimizer.estimate.RowSize;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.JoinType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one join must compute, with its probe and build sides decided.
 *
 * @param matchFraction the part of the probe rows whose keys have a match
 */
record JoinProblem(
    JoinType type,
    List<Key> keys,
    List<Expression> residual,
    List<Column> outputs,
    @Nullable Column mark,
    RowSize outputSize,
    double matchFraction,
    JoinEstimator estimator,
    long probeMask,
    long buildMask,
    IndexChoice indexChoice) {
  /** One equality between the sides. */
  record Key(Operand probe, Operand build, boolean nullSafe, double matchFraction) {
    Operand getOperand(Side side) {
      return side == Side.PROBE ? probe : build;
    }
  }

  /** One side of a key, with the ids of the columns that equal it, and its definition. */
  record Operand(Column column, Expression definition, BitSet equalIds, ColumnEstimate estimate) {}

  /** An input of the join. */
  enum Side {
    PROBE,
    BUILD
  }

  /**
   * Returns the indexes of the keys that a runtime filter can test on the columns {@code
   * sourceIds}.
   */
  List<Integer> findFilterKeys(BitSet sourceIds) {
    List<Integer> indexes = new ArrayList<>(keys.size());
    for (int index = 0; index < keys.size(); index++) {
      if (!keys.get(index).nullSafe() && keys.get(index).probe().equalIds().intersects(sourceIds)) {
        indexes.add(index);
      }
    }
    return indexes;
  }

  /** Returns the part of the probe rows that have a match on the keys at {@code keyIndexes}. */
  double estimateMatchFraction(List<Integer> keyIndexes) {
    return keyIndexes.size() == keys.size()
        ? matchFraction
        : keyIndexes.stream()
            .mapToDouble(index -> keys.get(index).matchFraction())
            .reduce(1, (first, second) -> first * second);
  }

  JoinProblem withOutput(RowSize newOutputSize, double newMatchFraction) {
    return new JoinProblem(
        type,
        keys,
        residual,
        outputs,
        mark,
        newOutputSize,
        newMatchFraction,
        estimator,
        probeMask,
        buildMask,
        indexChoice);
  }

  JoinProblem withIndexChoice(IndexChoice choice) {
    return new JoinProblem(
        type,
        keys,
        residual,
        outputs,
        mark,
        outputSize,
        matchFraction,
        estimator,
        probeMask,
        buildMask,
        choice);
  }

  /** Returns the distinct combinations of the keys on the build side. */
  double countBuildKeys() {
    return estimator.countCombinations(getDefinitions(keys, Side.BUILD), buildMask);
  }

  static List<Expression> getDefinitions(List<Key> keys, Side side) {
    List<Expression> definitions = new ArrayList<>(keys.size());
    for (Key key : keys) {
      definitions.add(key.getOperand(side).definition());
    }
    return definitions;
  }

  /**
   * Returns the keys by which {@code side} is partitioned under {@code distribution}, in hash
   * order. Returns an empty list if matching rows are not guaranteed to be where those keys say.
   */
  List<Key> findPartitioningKeys(Distribution distribution, Side side) {
    if (distribution.keys().isEmpty()) {
      return List.of();
    }
    List<Key> found = new ArrayList<>(distribution.keys().size());
    for (BitSet ids : distribution.keys()) {
      Key key = findKey(ids, side, distribution.nullsScattered());
      if (key == null) {
        return List.of();
      }
      found.add(key);
    }
    return found;
  }

  private @Nullable Key findKey(BitSet ids, Side side, boolean nullsScattered) {
    for (Key key : keys) {
      if (ids.get(key.getOperand(side).column().id()) && !(key.nullSafe() && nullsScattered)) {
        return key;
      }
    }
    return null;
  }
}
