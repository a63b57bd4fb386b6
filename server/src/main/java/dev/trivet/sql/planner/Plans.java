package dev.trivet.sql.planner;

import dev.trivet.columnar.DataType;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.SortKey;
import dev.trivet.plan.WindowCall;
import dev.trivet.plan.WindowCall.Bound;
import dev.trivet.plan.WindowCall.BoundKind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** Constructs logical plan nodes. Each keeps its input's columns; the optimizer prunes them. */
public final class Plans {
  /** The plan of a SELECT without FROM. */
  public static final PlanNode SINGLE_ROW = new PlanNode.Values(List.of(), List.of(List.of()));

  /** The frame of a window that names none. */
  public static final WindowCall.Frame DEFAULT_FRAME =
      new WindowCall.Frame(
          WindowCall.FrameUnit.RANGE,
          new Bound(BoundKind.UNBOUNDED_PRECEDING, null),
          new Bound(BoundKind.CURRENT_ROW, null));

  private Plans() {}

  public static PlanNode filter(PlanNode input, List<Expression> conjuncts) {
    return conjuncts.isEmpty()
        ? input
        : new PlanNode.Filter(input, Expressions.combineConjuncts(conjuncts));
  }

  /** Returns {@code input} with more columns. */
  public static PlanNode extend(
      PlanNode input, List<Column> columns, List<? extends Expression> expressions) {
    return columns.isEmpty()
        ? input
        : new PlanNode.Project(
            input,
            concatenate(input.outputs(), columns),
            concatenate(input.outputs(), expressions));
  }

  /** Returns {@code input} with exactly {@code columns}, which are distinct outputs of it. */
  public static PlanNode select(PlanNode input, List<Column> columns) {
    return input.outputs().equals(columns)
        ? input
        : new PlanNode.Project(input, columns, List.copyOf(columns));
  }

  public static PlanNode distinct(PlanNode input, List<Column> columns) {
    return columns.isEmpty()
        ? new PlanNode.Sort(input, List.of(), 0, 1)
        : new PlanNode.Aggregate(input, columns, List.of(), false);
  }

  /**
   * Returns a plan with one TRUE value if {@code input} has a row. Unlike LIMIT 1, it is
   * repeatable.
   */
  static PlanNode reduceToExistence(PlanContext context, PlanNode input) {
    PlanBuilder builder = new PlanBuilder(context, input);
    List<Column> keys = List.of(builder.addColumn(Constant.TRUE));
    return distinct(builder.getPlan(), keys);
  }

  /** Returns a join of any type but MARK. */
  public static PlanNode join(JoinType type, PlanNode left, PlanNode right, Expression condition) {
    List<Column> outputs =
        type == JoinType.SEMI || type == JoinType.ANTI
            ? left.outputs()
            : concatenate(left.outputs(), right.outputs());
    return new PlanNode.Join(
        0,
        type,
        left,
        right,
        List.of(),
        condition,
        outputs,
        null,
        List.of(),
        PlanNode.Join.NO_MEMORY_LIMIT);
  }

  static PlanNode markJoin(PlanNode left, PlanNode right, Expression condition, Column mark) {
    List<Column> outputs = concatenate(left.outputs(), List.of(mark));
    return new PlanNode.Join(
        0,
        JoinType.MARK,
        left,
        right,
        List.of(),
        condition,
        outputs,
        mark,
        List.of(),
        PlanNode.Join.NO_MEMORY_LIMIT);
  }

  /** Returns a join of the same type as {@code original}, with new inputs. */
  static PlanNode rejoin(
      PlanNode.Join original, PlanNode left, PlanNode right, Expression condition) {
    Column mark = original.mark();
    return mark == null
        ? join(original.type(), left, right, condition)
        : markJoin(left, right, condition, mark);
  }

  /** Returns {@code input} with a last column that a ranking window {@code function} computes. */
  public static PlanNode rank(
      PlanContext context,
      PlanNode input,
      String function,
      List<Column> partitionKeys,
      List<SortKey> order) {
    Column output = context.allocate(function, DataType.BIGINT);
    WindowCall call = new WindowCall(output, function, List.of(), null, DEFAULT_FRAME);
    return new PlanNode.Window(input, partitionKeys, order, List.of(call));
  }

  /** Keeps the rows of a {@link #rank} plan that OFFSET and LIMIT would keep in each partition. */
  public static PlanNode limitRank(PlanNode ranked, long offset, long limit) {
    Column rank = ranked.outputs().getLast();
    List<Expression> bounds = new ArrayList<>();
    if (offset > 0) {
      bounds.add(Conditions.compare(">", rank, Constant.ofLong(DataType.BIGINT, offset)));
    }
    if (limit < Long.MAX_VALUE - offset) {
      bounds.add(Conditions.compare("<=", rank, Constant.ofLong(DataType.BIGINT, offset + limit)));
    }
    return filter(ranked, bounds);
  }

  static AggregateCall createAggregateCall(Column output, String function, List<Column> arguments) {
    return new AggregateCall(output, function, arguments, false, null, List.of());
  }

  /** Returns {@code plan} and all its descendants. */
  public static List<PlanNode> listNodes(PlanNode plan) {
    List<PlanNode> nodes = new ArrayList<>(List.of(plan));
    for (int index = 0; index < nodes.size(); index++) {
      nodes.addAll(nodes.get(index).children());
    }
    return nodes;
  }

  /** Returns {@code order}, with its ties ordered by {@code tieOrder}. */
  public static List<SortKey> refineOrder(List<SortKey> order, List<SortKey> tieOrder) {
    List<Column> sorted = order.stream().map(SortKey::column).toList();
    return concatenate(
        order, tieOrder.stream().filter(key -> !sorted.contains(key.column())).toList());
  }

  public static <T> List<T> concatenate(
      Collection<? extends T> first, Collection<? extends T> second) {
    return Stream.<T>concat(first.stream(), second.stream()).toList();
  }
}
