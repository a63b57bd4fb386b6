package dev.trivet.optimizer.search;

import dev.trivet.columnar.DataType;
import dev.trivet.optimizer.estimate.JoinEstimator;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.optimizer.rewrite.Predicates;
import dev.trivet.optimizer.rewrite.Terms;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Case;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expression.Or;
import dev.trivet.plan.PlanNode.Expand;
import dev.trivet.sql.planner.Conditions;
import dev.trivet.sql.planner.LogicalPlans;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives keys from an OR whose arms each have an equality. A side whose operands differ between
 * the arms emits each row once for each arm, and a pair matches only by the first arm that it
 * satisfies.
 */
final class DisjunctionKeys {
  private final JoinEstimator estimator;
  private final ColumnAllocator allocator;
  private final List<Expression> arms;

  /** For each key of the join, the equalities that it stands for, by the index of their arm. */
  private final List<TreeMap<Integer, Predicates.Equality>> keys = new ArrayList<>();

  private final List<Expression> residual = new ArrayList<>();

  DisjunctionKeys(JoinEstimator estimator, ColumnAllocator allocator, Or disjunction) {
    this.estimator = estimator;
    this.allocator = allocator;
    arms = disjunction.arguments();
  }

  /** Returns null if an arm has no equality, or if the left rows would have to be repeated. */
  @Nullable DerivedKeys deriveKeys(JoinSet left, JoinSet right, boolean canRepeatLeft) {
    for (int armIndex = 0; armIndex < arms.size(); armIndex++) {
      List<Predicates.Equality> equalities =
          Predicates.findInfallibleKeys(arms.get(armIndex), left.columns(), right.columns());
      if (equalities.isEmpty()) {
        return null;
      }
      for (Predicates.Equality equality : equalities) {
        findFreeKey(armIndex, equality).put(armIndex, equality);
      }
    }
    DerivedKeys.Side leftSide = createSide(Predicates.Equality::left);
    return canRepeatLeft || leftSide.copyCount() == 1
        ? new DerivedKeys(leftSide, createSide(Predicates.Equality::right), residual)
        : null;
  }

  /** Arms share a key if their operands have the same types, which keeps the rows narrow. */
  private Map<Integer, Predicates.Equality> findFreeKey(
      int armIndex, Predicates.Equality equality) {
    for (TreeMap<Integer, Predicates.Equality> key : keys) {
      Predicates.Equality first = key.firstEntry().getValue();
      if (!key.containsKey(armIndex)
          && first.left().type().equals(equality.left().type())
          && first.right().type().equals(equality.right().type())) {
        return key;
      }
    }
    keys.add(new TreeMap<>());
    return keys.getLast();
  }

  private DerivedKeys.Side createSide(Function<Predicates.Equality, Expression> operands) {
    List<JoinProblem.Operand> sideKeys = new ArrayList<>();
    List<Column> columns = new ArrayList<>();
    List<List<Expression>> rows =
        Stream.<List<Expression>>generate(ArrayList::new).limit(arms.size()).toList();
    for (TreeMap<Integer, Predicates.Equality> key : keys) {
      Expression first = operands.apply(key.firstEntry().getValue());
      columns.add(allocator.allocate("any_key", first.type()));
      sideKeys.add(
          JoinProblem.Operand.ofComputed(columns.getLast(), first, estimator.describe(first)));
      Constant unused =
          first.type().isLong()
              ? Constant.ofLong(first.type(), 0)
              : Constant.ofString(first.type(), "");
      for (int armIndex = 0; armIndex < arms.size(); armIndex++) {
        Predicates.Equality equality = key.get(armIndex);
        rows.get(armIndex).add(equality == null ? unused : operands.apply(equality));
      }
    }
    if (rows.stream().allMatch(rows.getFirst()::equals)) {
      return new DerivedKeys.Side(
          sideKeys,
          input -> Terms.appendColumns(input, PlanNodes.mapByIndex(columns, rows.getFirst())),
          1);
    }
    List<Expression> indexes =
        IntStream.range(0, arms.size())
            .<Expression>mapToObj(index -> Constant.ofLong(DataType.INTEGER, index))
            .toList();
    IntStream.range(0, arms.size()).forEach(index -> rows.get(index).add(indexes.get(index)));
    columns.add(allocator.allocate("arm", DataType.INTEGER));
    residual.add(
        Conditions.isEqual(
            columns.getLast(), new Case(arms, indexes, Constant.ofNull(DataType.INTEGER))));
    return new DerivedKeys.Side(
        sideKeys,
        input ->
            new Expand(
                input,
                LogicalPlans.concatenate(input.outputs(), columns),
                rows.stream().map(row -> LogicalPlans.concatenate(input.outputs(), row)).toList()),
        arms.size());
  }
}
