package dev.trivet.optimizer.rewrite;

import dev.trivet.columnar.DataType;
import dev.trivet.expression.ExpressionProperties;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.Domains;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.Shared;
import dev.trivet.plan.PlanNode.Sort;
import dev.trivet.plan.PlanNode.Unary;
import dev.trivet.plan.SortKey;
import dev.trivet.sql.planner.PlanCopies;
import dev.trivet.sql.planner.PlanTraversal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Traversal and construction of plan nodes. */
public final class PlanNodes {
  private PlanNodes() {}

  public static PlanNode mapChildren(PlanNode node, UnaryOperator<PlanNode> mapper) {
    return PlanTraversal.mapChildren(node, mapper);
  }

  public static PlanNode replaceInput(Unary node, PlanNode input) {
    return PlanTraversal.replaceInput(node, input);
  }

  /** Applies {@code mapper} to each node after its children, and once in each shared subplan. */
  public static PlanNode transformBottomUp(PlanNode root, UnaryOperator<PlanNode> mapper) {
    return transformBottomUp(root, mapper, new SharedRewrites());
  }

  private static PlanNode transformBottomUp(
      PlanNode node, UnaryOperator<PlanNode> mapper, SharedRewrites rewrites) {
    return mapper.apply(
        rewrites.mapChildren(node, child -> transformBottomUp(child, mapper, rewrites)));
  }

  /** Returns a node that emits exactly {@code columns} of {@code input}, in that order. */
  public static PlanNode selectColumns(PlanNode input, List<Column> columns) {
    return createProject(input, columns, List.copyOf(columns));
  }

  /** Returns a projection, or {@code input} if the projection would change nothing. */
  public static PlanNode createProject(
      PlanNode input, List<Column> outputs, List<Expression> expressions) {
    boolean isIdentity = outputs.equals(input.outputs()) && outputs.equals(expressions);
    return isIdentity ? input : new Project(input, outputs, expressions);
  }

  /** Returns a projection of {@code outputs}; those without a definition pass through. */
  public static PlanNode defineColumns(
      PlanNode input, List<Column> outputs, Map<Column, ? extends Expression> definitions) {
    return createProject(
        input,
        outputs,
        outputs.stream().map(output -> Expressions.substitute(output, definitions)).toList());
  }

  public static PlanNode createFilter(PlanNode input, List<Expression> conjuncts) {
    return conjuncts.isEmpty() ? input : new Filter(input, Expressions.combineConjuncts(conjuncts));
  }

  /** Maps each of {@code columns} to the expression at the same index. */
  public static Map<Column, Expression> mapByIndex(
      List<Column> columns, List<? extends Expression> expressions) {
    Map<Column, Expression> definitions = new HashMap<>();
    for (int index = 0; index < columns.size(); index++) {
      definitions.put(columns.get(index), expressions.get(index));
    }
    return definitions;
  }

  /** Returns the columns that {@code expressions} read, in order of first use. */
  public static Set<Column> findColumns(Collection<? extends Expression> expressions) {
    Set<Column> columns = new LinkedHashSet<>();
    expressions.forEach(expression -> columns.addAll(Expressions.findColumns(expression)));
    return columns;
  }

  /** Returns the distinct columns that an aggregate of {@code keys} and {@code calls} reads. */
  public static List<Column> findInputColumns(List<Column> keys, List<AggregateCall> calls) {
    Set<Column> columns = new LinkedHashSet<>(keys);
    for (AggregateCall call : calls) {
      columns.addAll(call.arguments());
      columns.addAll(getSortColumns(call.order()));
      if (call.filter() != null) {
        columns.add(call.filter());
      }
    }
    return List.copyOf(columns);
  }

  public static List<Column> getSortColumns(List<SortKey> keys) {
    return keys.stream().map(SortKey::column).toList();
  }

  public static <T> List<T> concat(Collection<? extends T> first, Collection<? extends T> second) {
    List<T> all = new ArrayList<>(first);
    all.addAll(second);
    return all;
  }

  /** Returns the sort that only projections follow, and that therefore orders the result. */
  public static @Nullable Sort findResultSort(PlanNode node) {
    return node instanceof Project project
        ? findResultSort(project.input())
        : node instanceof Sort sort ? sort : null;
  }

  public static boolean dropsRows(Sort sort) {
    return sort.offset() > 0 || sort.limit() != Sort.NO_LIMIT;
  }

  public static boolean isVolatile(Project project) {
    return project.expressions().stream().anyMatch(ExpressionProperties::isVolatile);
  }

  /**
   * Returns the type that gives the same rows with the inputs swapped, or null if there is none.
   */
  public static @Nullable JoinType findSwappedType(JoinType type) {
    return switch (type) {
      case INNER, FULL -> type;
      case LEFT -> JoinType.RIGHT;
      case RIGHT -> JoinType.LEFT;
      case SEMI -> JoinType.RIGHT_SEMI;
      case RIGHT_SEMI -> JoinType.SEMI;
      case ANTI -> JoinType.RIGHT_ANTI;
      case RIGHT_ANTI -> JoinType.ANTI;
      case MARK, SINGLE -> null;
    };
  }

  /** Returns a logical join, which has its whole condition in the residual. */
  public static Join createJoin(
      JoinType type,
      PlanNode left,
      PlanNode right,
      Expression condition,
      List<Column> outputs,
      @Nullable Column mark) {
    return new Join(
        0, type, left, right, List.of(), condition, outputs, mark, List.of(), Join.NO_MEMORY_LIMIT);
  }

  static Scan replaceFilter(Scan scan, Expression filter) {
    return new Scan(
        scan.tableId(),
        scan.tableName(),
        scan.columns(),
        filter,
        scan.runtimeFilters(),
        scan.outputs());
  }

  public static List<Expression> substituteAll(
      List<? extends Expression> expressions, Map<Column, Expression> definitions) {
    return expressions.stream()
        .map(expression -> Expressions.substitute(expression, definitions))
        .toList();
  }

  /** Marks {@code input} to be computed once, under an identifier that the binder never gives. */
  public static Shared createShared(PlanNode input, ColumnAllocator allocator) {
    // No other identifier is below -1, and column identifiers are unique.
    return new Shared(-2 - allocator.allocate("shared", DataType.BIGINT).id(), input);
  }

  /** Returns another reference to the subplan of {@code shared}, with new columns. */
  public static Shared copyReference(Shared shared, ColumnAllocator allocator) {
    return (Shared) copyPlan(shared, allocator);
  }

  /**
   * Returns a copy of the repeatable logical {@code plan}, with a new column in place of each. It
   * refers to the same shared subplans.
   */
  public static PlanNode copyPlan(PlanNode plan, ColumnAllocator allocator) {
    return PlanCopies.copyUpToReferences(
        plan, createCopyMapping(new HashMap<>(), allocator), allocator);
  }

  /** Returns a function that gives each column which {@code copies} lacks a new one. */
  public static UnaryOperator<Column> createCopyMapping(
      Map<Column, Column> copies, ColumnAllocator allocator) {
    return column ->
        copies.computeIfAbsent(column, _ -> allocator.allocate(column.name(), column.type()));
  }

  public static Map<Column, Expression> mapToNulls(List<Column> columns) {
    return mapByIndex(
        columns, columns.stream().map(column -> Constant.ofNull(column.type())).toList());
  }

  static boolean isNullable(PlanNode node, Column output) {
    return Domains.getFields(node).get(output.findIndex(node.outputs())).domain().nullable();
  }

  /** Returns the NULL-extended rows of a LEFT join. */
  public static PlanNode selectUnmatchedRows(Join join) {
    PlanNode antiJoin =
        createJoin(
            JoinType.ANTI, join.left(), join.right(), join.residual(), join.left().outputs(), null);
    return defineColumns(antiJoin, join.outputs(), mapToNulls(join.right().outputs()));
  }
}
