package dev.trivet.sql.planner;

import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.SortKey;
import dev.trivet.plan.WindowCall;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Replaces every definition and use of a column in a logical plan. */
public final class ColumnRenamer {
  private final UnaryOperator<Column> mapping;

  private final SharedInputs sharedInputs;

  /** What becomes of the subplans that {@link PlanNode.Shared} nodes refer to. */
  private enum SharedInputs {
    RENAME,
    KEEP,
    INLINE
  }

  private ColumnRenamer(UnaryOperator<Column> mapping, SharedInputs sharedInputs) {
    this.mapping = mapping;
    this.sharedInputs = sharedInputs;
  }

  public static PlanNode rename(PlanNode plan, UnaryOperator<Column> mapping) {
    return new ColumnRenamer(mapping, SharedInputs.RENAME).renameNode(plan);
  }

  /** Renames the outputs of references, and leaves the shared subplans as they are. */
  static PlanNode renameUpToReferences(PlanNode plan, UnaryOperator<Column> mapping) {
    return new ColumnRenamer(mapping, SharedInputs.KEEP).renameNode(plan);
  }

  /** Also removes the Shared nodes, whose identifiers differ between two bindings of one text. */
  public static PlanNode renameWithoutSharing(PlanNode plan, UnaryOperator<Column> mapping) {
    return new ColumnRenamer(mapping, SharedInputs.INLINE).renameNode(plan);
  }

  static AggregateCall renameCall(AggregateCall call, UnaryOperator<Column> mapping) {
    return new ColumnRenamer(mapping, SharedInputs.RENAME).renameAggregateCall(call);
  }

  private PlanNode renameNode(PlanNode node) {
    List<Column> outputs = renameColumns(node.outputs());
    return switch (node) {
      case PlanNode.Scan scan ->
          new PlanNode.Scan(
              scan.tableId(),
              scan.tableName(),
              scan.columns().stream().map(this::renameScanColumn).toList(),
              renameExpression(scan.filter()),
              scan.runtimeFilters(),
              outputs);
      case PlanNode.Values values -> new PlanNode.Values(outputs, renameRows(values.rows()));
      case PlanNode.Join join ->
          new PlanNode.Join(
              join.id(),
              join.type(),
              renameNode(join.left()),
              renameNode(join.right()),
              join.keys(),
              renameExpression(join.residual()),
              outputs,
              renameOptional(join.mark()),
              join.runtimeFilters(),
              join.maxResidentBytes());
      case PlanNode.Union union ->
          new PlanNode.Union(union.children().stream().map(this::renameNode).toList(), outputs);
      case PlanNode.Shared shared ->
          switch (sharedInputs) {
            case RENAME -> new PlanNode.Shared(shared.id(), renameNode(shared.input()), outputs);
            case KEEP -> new PlanNode.Shared(shared.id(), shared.input(), outputs);
            case INLINE -> renameNode(shared.input());
          };
      case PlanNode.Unary unary -> renameUnary(unary, renameNode(unary.input()), outputs);
      default -> throw new IllegalArgumentException("not a logical plan: " + node);
    };
  }

  private PlanNode renameUnary(PlanNode.Unary node, PlanNode input, List<Column> outputs) {
    return switch (node) {
      case PlanNode.Filter filter ->
          new PlanNode.Filter(input, renameExpression(filter.predicate()));
      case PlanNode.Project project ->
          new PlanNode.Project(input, outputs, renameExpressions(project.expressions()));
      case PlanNode.Expand expand ->
          new PlanNode.Expand(input, outputs, renameRows(expand.projections()));
      case PlanNode.Aggregate aggregate ->
          new PlanNode.Aggregate(
              input,
              renameColumns(aggregate.keys()),
              aggregate.calls().stream().map(this::renameAggregateCall).toList(),
              aggregate.partial());
      case PlanNode.Window window ->
          new PlanNode.Window(
              input,
              renameColumns(window.partitionKeys()),
              renameOrder(window.order()),
              window.calls().stream().map(this::renameWindowCall).toList(),
              window.rankLimit());
      case PlanNode.Sort sort ->
          new PlanNode.Sort(input, renameOrder(sort.keys()), sort.offset(), sort.limit());
      default -> throw new IllegalArgumentException("not a logical plan: " + node);
    };
  }

  private PlanNode.ScanColumn renameScanColumn(PlanNode.ScanColumn column) {
    return new PlanNode.ScanColumn(
        mapping.apply(column.column()), column.storageIndex(), column.domain());
  }

  private AggregateCall renameAggregateCall(AggregateCall call) {
    return new AggregateCall(
        mapping.apply(call.output()),
        call.function(),
        renameColumns(call.arguments()),
        call.distinct(),
        renameOptional(call.filter()),
        renameOrder(call.order()));
  }

  private WindowCall renameWindowCall(WindowCall call) {
    return new WindowCall(
        mapping.apply(call.output()),
        call.function(),
        renameColumns(call.arguments()),
        renameOptional(call.filter()),
        call.frame());
  }

  private List<SortKey> renameOrder(List<SortKey> keys) {
    return keys.stream()
        .map(key -> new SortKey(mapping.apply(key.column()), key.descending(), key.nullsFirst()))
        .toList();
  }

  private @Nullable Column renameOptional(@Nullable Column column) {
    return column == null ? null : mapping.apply(column);
  }

  private List<Column> renameColumns(List<Column> columns) {
    return columns.stream().map(mapping).toList();
  }

  private List<List<Expression>> renameRows(List<List<Expression>> rows) {
    return rows.stream().map(this::renameExpressions).toList();
  }

  private List<Expression> renameExpressions(List<Expression> expressions) {
    return expressions.stream().map(this::renameExpression).toList();
  }

  private Expression renameExpression(Expression expression) {
    return expression instanceof Column column
        ? mapping.apply(column)
        : Expressions.mapChildren(expression, this::renameExpression);
  }
}
