package dev.trivet.sql.binder;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.datetime.IntervalQualifier;
import dev.trivet.expression.function.ArrayFunctions;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Derives the types that clients and CREATE TABLE AS see. As in PostgreSQL, only a table's column
 * or a cast declares a length, precision or scale. Those of other expressions are inferred bounds.
 */
final class DeclaredTypes {
  /** Stands for a type such as INTERVAL DAY, which no column can have. */
  private static final DataType QUALIFIED_INTERVAL = new DataType(DataType.Kind.INTERVAL, 1, 0);

  private final Typing typing;
  private final boolean foldsConditionals;
  private final Map<Column, DataType> columnTypes = new HashMap<>();
  private final Map<Column, DataType> unfoldedTypes = new HashMap<>();
  private final Map<Column, Constant> foldedValues = new HashMap<>();

  private DeclaredTypes(Typing typing, boolean foldsConditionals) {
    this.typing = typing;
    this.foldsConditionals = foldsConditionals;
  }

  static List<DataType> deriveTypes(PlanNode plan, List<Column> columns, Typing typing) {
    return new DeclaredTypes(typing, false).deriveColumnTypes(plan, columns);
  }

  /**
   * CREATE TABLE AS takes its types after constant folding, where a CASE or COALESCE whose choice
   * is constant has the modifiers of that branch.
   */
  static List<DataType> deriveFoldedTypes(PlanNode plan, List<Column> columns, Typing typing) {
    DeclaredTypes unfolded = new DeclaredTypes(typing, false);
    unfolded.visitNode(plan);
    DeclaredTypes folded = new DeclaredTypes(typing, true);
    unfolded.columnTypes.forEach(
        (column, type) -> {
          if (typing.getBarriers().containsColumn(column) && !type.equals(DataType.INTERVAL)) {
            folded.unfoldedTypes.put(column, type);
          }
        });
    List<DataType> types = folded.deriveColumnTypes(plan, columns);
    if (types.contains(QUALIFIED_INTERVAL)) {
      throw new TrivetException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "an interval field qualifier or precision on a column is not supported; write INTERVAL '1 day' for INTERVAL '1' DAY");
    }
    return types;
  }

  static boolean isQualifiedInterval(PlanNode plan, Column column, Typing typing) {
    return column.type().equals(DataType.INTERVAL)
        && new DeclaredTypes(typing, true)
            .deriveColumnTypes(plan, List.of(column))
            .contains(QUALIFIED_INTERVAL);
  }

  private List<DataType> deriveColumnTypes(PlanNode plan, List<Column> columns) {
    visitNode(plan);
    return columns.stream().map(this::deriveType).toList();
  }

  private void visitNode(PlanNode node) {
    node.children().forEach(this::visitNode);
    switch (node) {
      case PlanNode.Scan scan ->
          scan.outputs().forEach(column -> columnTypes.put(column, column.type()));
      case PlanNode.Project project -> visitRows(node, List.of(project.expressions()), false);
      case PlanNode.Values values -> visitRows(node, values.rows(), false);
      case PlanNode.Expand expand -> visitRows(node, expand.projections(), true);
      case PlanNode.Union union -> {
        // The rows of empty grouping sets have only omitted keys.
        boolean hasEmptySets =
            union.children().getFirst() instanceof PlanNode.Expand
                && union.children().getLast() instanceof PlanNode.Values;
        List<PlanNode> branches =
            union.children().subList(0, union.children().size() - (hasEmptySets ? 1 : 0));
        visitRows(node, branches.stream().map(PlanNode::outputs).toList(), false);
      }
      case PlanNode.Join join when join.type() != JoinType.INNER -> {
        if (join.type().keepsUnmatchedRight()) {
          join.left().outputs().forEach(foldedValues::remove);
        }
        if (join.type() != JoinType.RIGHT) {
          join.right().outputs().forEach(foldedValues::remove);
        }
      }
      default -> {}
    }
  }

  private void visitRows(
      PlanNode node, List<? extends List<? extends Expression>> rows, boolean areGroupingSets) {
    List<Column> outputs = node.outputs();
    for (int index = 0; index < outputs.size(); index++) {
      List<Expression> values = new ArrayList<>();
      for (List<? extends Expression> row : rows) {
        boolean isOmittedGroupingKey = areGroupingSets && isNull(row.get(index));
        if (!isOmittedGroupingKey) {
          values.add(row.get(index));
        }
      }
      Column output = outputs.get(index);
      DataType type = values.isEmpty() ? output.type() : deriveCommonType(output.type(), values);
      columnTypes.put(output, unfoldedTypes.getOrDefault(output, type));
      boolean isMerged =
          rows.size() == 1 && values.size() == 1 && !typing.getBarriers().containsColumn(output);
      Constant value = isMerged ? findFoldedValue(values.getFirst()) : null;
      if (value != null) {
        foldedValues.put(output, value);
      }
    }
  }

  /** A common type has modifiers only if no operand needs a cast, so a cast to them is explicit. */
  private DataType deriveType(Expression bound) {
    Expression expression = foldsConditionals ? FoldingMarkers.removeMarkers(bound) : bound;
    DataType type = expression.type();
    return switch (expression) {
      case Column column -> columnTypes.getOrDefault(column, type.withoutModifiers());
      case Constant constant when typing.hasDeclaredType(constant) -> markInterval(type);
      case Expression.Call call when call.function().equals(IntervalQualifier.FUNCTION) ->
          markInterval(type);
      case Expression.Cast _ -> type;
      case Expression.Case choice when typing.isSubqueryValue(choice) ->
          deriveType(choice.results().getFirst());
      case Expression.Case choice when typing.isNullif(choice) -> deriveType(choice.otherwise());
      case Expression.Case choice -> deriveCommonType(type, findBranches(choice));
      case Expression.Coalesce coalesce -> deriveCommonType(type, findArguments(coalesce));
      case Expression.Call call when Set.of("greatest", "least").contains(call.function()) ->
          deriveCommonType(type, call.arguments());
      case Expression.Call call when call.function().equals(ArrayFunctions.CONSTRUCTOR) ->
          DataType.arrayOf(deriveCommonType(type.getElementType(), call.arguments()));
      case Expression.Call call when call.function().equals("array_subscript") ->
          deriveType(call.arguments().getFirst()).getElementType();
      default -> type.withoutModifiers();
    };
  }

  private DataType markInterval(DataType declaredType) {
    return foldsConditionals && declaredType.equals(DataType.INTERVAL)
        ? QUALIFIED_INTERVAL
        : declaredType;
  }

  private List<Expression> findBranches(Expression.Case choice) {
    List<Expression> branches = new ArrayList<>();
    for (int index = 0; index < choice.conditions().size(); index++) {
      Constant condition = findFoldedValue(choice.conditions().get(index));
      if (condition == null || condition.equals(Constant.TRUE)) {
        branches.add(choice.results().get(index));
        if (condition != null) {
          return branches;
        }
      }
    }
    branches.add(choice.otherwise());
    return branches;
  }

  /** Returns the arguments that remain after folding: no NULL, and none after another constant. */
  private List<Expression> findArguments(Expression.Coalesce coalesce) {
    List<Expression> arguments = new ArrayList<>();
    for (Expression argument : coalesce.arguments()) {
      Constant value = findFoldedValue(argument);
      if (value == null || !value.isNull()) {
        arguments.add(argument);
        if (value != null) {
          break;
        }
      }
    }
    return arguments;
  }

  private @Nullable Constant findFoldedValue(Expression expression) {
    return foldsConditionals
        ? FoldingMarkers.findFoldedValue(Expressions.substitute(expression, foldedValues))
        : null;
  }

  private DataType deriveCommonType(DataType type, List<Expression> values) {
    List<DataType> types = values.stream().map(this::deriveType).distinct().toList();
    return types.size() == 1 ? types.getFirst() : type.withoutModifiers();
  }

  static boolean isNull(Expression expression) {
    return expression instanceof Constant constant && constant.isNull();
  }
}
