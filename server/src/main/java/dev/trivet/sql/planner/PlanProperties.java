package dev.trivet.sql.planner;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.ExpressionProperties;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.sql.SqlLimits;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Facts about a logical plan that decide how a subquery is joined. */
public final class PlanProperties {
  private PlanProperties() {}

  public static boolean hasExactlyOneRow(PlanNode node) {
    return switch (node) {
      case PlanNode.Project project -> hasExactlyOneRow(project.input());
      case PlanNode.Aggregate aggregate -> aggregate.keys().isEmpty();
      case PlanNode.Values values -> values.rows().size() == 1;
      default -> false;
    };
  }

  public static boolean hasAtMostOneRow(PlanNode node) {
    return switch (node) {
      case PlanNode.Values values -> values.rows().size() <= 1;
      case PlanNode.Aggregate aggregate when aggregate.keys().isEmpty() -> true;
      case PlanNode.Sort sort when sort.limit() == 0 || sort.limit() == 1 -> true;
      case PlanNode.Join join ->
          switch (join.type()) {
            case INNER, LEFT, RIGHT ->
                hasAtMostOneRow(join.left()) && hasAtMostOneRow(join.right());
            case SEMI, ANTI, MARK, SINGLE -> hasAtMostOneRow(join.left());
            default -> false;
          };
      case PlanNode.Expand _ -> false;
      case PlanNode.Unary unary -> hasAtMostOneRow(unary.input());
      default -> false;
    };
  }

  /** Returns those of {@code candidates} that an expression anywhere in {@code plan} reads. */
  public static Set<Column> findReadColumns(PlanNode plan, Collection<Column> candidates) {
    Set<Column> columns = new LinkedHashSet<>();
    streamExpressions(plan)
        .forEach(expression -> columns.addAll(Expressions.findColumns(expression)));
    columns.retainAll(Set.copyOf(candidates));
    return columns;
  }

  /** Refuses a plan that is too deep for the recursive passes that follow. */
  public static void checkDepth(PlanNode plan) {
    List<PlanNode> level = List.of(plan);
    for (int depth = 1; !level.isEmpty(); depth++) {
      if (depth > SqlLimits.MAX_PLAN_DEPTH) {
        throw new TrivetException(
            SqlState.STATEMENT_TOO_COMPLEX,
            "the statement's plan exceeds the depth limit of " + SqlLimits.MAX_PLAN_DEPTH);
      }
      level = level.stream().flatMap(node -> node.children().stream()).toList();
    }
  }

  /**
   * Returns whether {@code plan} reads a column that is no parameter and that it does not define.
   */
  static boolean readsOuterColumn(PlanNode plan) {
    Set<Column> defined = new LinkedHashSet<>();
    Plans.listNodes(plan).forEach(node -> defined.addAll(node.outputs()));
    return streamExpressions(plan)
        .flatMap(expression -> Expressions.findColumns(expression).stream())
        .anyMatch(column -> column.id() >= 0 && !defined.contains(column));
  }

  static boolean readsAny(PlanNode plan, Set<Column> columns) {
    TimeSlice.checkpoint();
    return streamExpressions(plan).anyMatch(expression -> readsAny(expression, columns));
  }

  static boolean readsAny(Expression expression, Collection<Column> columns) {
    return !Collections.disjoint(Expressions.findColumns(expression), columns);
  }

  static boolean readsOnly(Expression expression, PlanNode input) {
    return input.outputs().containsAll(Expressions.findColumns(expression));
  }

  /** Returns whether {@code plan} has no row whatever the stored tables hold. */
  public static boolean isEmpty(PlanNode plan) {
    return switch (plan) {
      case PlanNode.Values values -> values.rows().isEmpty();
      case PlanNode.Aggregate aggregate ->
          !aggregate.keys().isEmpty() && isEmpty(aggregate.input());
      case PlanNode.Join join -> {
        boolean isLeftEmpty = isEmpty(join.left());
        boolean isRightEmpty = isEmpty(join.right());
        yield (isLeftEmpty || isRightEmpty)
            && (isLeftEmpty || !join.type().keepsUnmatchedLeft())
            && (isRightEmpty || !join.type().keepsUnmatchedRight());
      }
      case PlanNode.Leaf _ -> false;
      default -> plan.children().stream().allMatch(PlanProperties::isEmpty);
    };
  }

  static boolean canFail(PlanNode plan) {
    return streamExpressions(plan).anyMatch(ExpressionProperties::canFail)
        || Plans.listNodes(plan).stream()
            .anyMatch(node -> node instanceof PlanNode.Join join && join.type() == JoinType.SINGLE);
  }

  public static boolean hasVolatileCall(PlanNode plan) {
    return streamExpressions(plan).anyMatch(ExpressionProperties::isVolatile);
  }

  /**
   * Returns whether each evaluation of {@code plan} calls a volatile function again. A shared input
   * is evaluated once, unless it reads one of {@code outerColumns}.
   */
  static boolean isVolatile(PlanNode plan, Set<Column> outerColumns) {
    if (plan instanceof PlanNode.Shared && !readsAny(plan, outerColumns)) {
      return false;
    }
    return streamOwnExpressions(plan).anyMatch(ExpressionProperties::isVolatile)
        || plan.children().stream().anyMatch(child -> isVolatile(child, outerColumns));
  }

  /**
   * Returns whether two evaluations of {@code plan} are certain to return the same rows, down to
   * the form of each value. A shared input and a stored output count as repeatable, because they
   * are evaluated once. So a rewrite may copy a plan only if this holds, and may remove a Shared
   * node only if it holds for the node's input.
   */
  public static boolean isRepeatable(PlanNode plan) {
    return plan instanceof PlanNode.Shared
        || (isOperatorRepeatable(plan)
            && plan.children().stream().allMatch(PlanProperties::isRepeatable));
  }

  /**
   * Returns whether the rows of {@code node}, which may be logical or physical, depend only on the
   * multisets of its input rows. This is the only definition of repeatability.
   */
  public static boolean isOperatorRepeatable(PlanNode node) {
    return switch (node) {
      case PlanNode.Scan scan -> !ExpressionProperties.isVolatile(scan.filter());
      case PlanNode.Values _,
          PlanNode.Filter _,
          PlanNode.Project _,
          PlanNode.Expand _,
          PlanNode.Join _ ->
          streamOwnExpressions(node).noneMatch(ExpressionProperties::isVolatile);
      // A group of equal keys, such as 1.0 and 1.00, keeps the form that arrives first.
      case PlanNode.Aggregate aggregate ->
          aggregate.keys().stream().allMatch(key -> key.type().isCanonical())
              && aggregate.calls().stream().noneMatch(PlanProperties::dependsOnRowOrder);
      case PlanNode.Sort sort -> sort.offset() == 0 && sort.limit() == PlanNode.Sort.NO_LIMIT;
      case PlanNode.Window _, PlanNode.TopFilter _, PlanNode.RankFilter _ -> false;
      case PlanNode.Union _,
          PlanNode.Shared _,
          PlanNode.ReadOutput _,
          PlanNode.PerBucket _,
          PlanNode.Exchange _ ->
          true;
    };
  }

  /** Returns false only if {@code expression} is never NULL on the rows of {@code plan}. */
  static boolean isNullable(Expression expression, PlanNode plan) {
    return switch (expression) {
      case Expression.Constant constant -> constant.isNull();
      case Expression.Cast cast -> isNullable(cast.argument(), plan);
      case Column column -> !plan.outputs().contains(column) || isNullableOutput(column, plan);
      default -> true;
    };
  }

  private static boolean isNullableOutput(Column column, PlanNode plan) {
    return switch (plan) {
      case PlanNode.Scan scan ->
          scan.columns().get(column.findIndex(scan.outputs())).domain().nullable();
      case PlanNode.Join join ->
          join.left().outputs().contains(column)
              ? join.type().keepsUnmatchedRight() || isNullable(column, join.left())
              : join.type().keepsUnmatchedLeft() || isNullable(column, join.right());
      case PlanNode.Filter filter
          when Expressions.splitConjuncts(filter.predicate())
              .contains(Conditions.negate(Conditions.isNull(column))) ->
          false;
      case PlanNode.Unary unary -> isNullable(column, unary.input());
      default -> true;
    };
  }

  private static boolean dependsOnRowOrder(AggregateCall call) {
    return switch (call.function()) {
      case "count", "approx_count_distinct", "regr_count", "bool_and", "bool_or" -> false;
      case "sum", "avg" -> call.output().type().isFloatingPoint();
      case "min", "max" -> !call.output().type().isCanonical();
      default -> true;
    };
  }

  private static Stream<Expression> streamExpressions(PlanNode plan) {
    return Plans.listNodes(plan).stream().flatMap(PlanProperties::streamOwnExpressions);
  }

  /** Other nodes read only their input's columns, so only these can read an outer column. */
  private static Stream<Expression> streamOwnExpressions(PlanNode node) {
    return switch (node) {
      case PlanNode.Filter filter -> Stream.of(filter.predicate());
      case PlanNode.Join join -> Stream.of(join.residual());
      case PlanNode.Project project -> project.expressions().stream();
      case PlanNode.Expand expand -> expand.projections().stream().flatMap(List::stream);
      case PlanNode.Values values -> values.rows().stream().flatMap(List::stream);
      default -> Stream.empty();
    };
  }
}
