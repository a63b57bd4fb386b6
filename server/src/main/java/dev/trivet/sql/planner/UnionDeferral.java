package dev.trivet.sql.planner;

import dev.trivet.columnar.DataType;
import dev.trivet.expression.ErrorCalls;
import dev.trivet.expression.ExpressionProperties;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.PlanNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The part of {@link ErrorDeferral} for a union, which gets a column for each possible error. */
record UnionDeferral(PlanContext context) {
  /**
   * The deferred predicates of {@code inputs} must be true on each row on which they do not fail.
   */
  Decorrelated deferUnion(PlanNode.Union union, List<Decorrelated> inputs) {
    // For each output, its expression in each input.
    Map<Column, List<Expression>> columns = new LinkedHashMap<>();
    Map<Column, Expression> definitions = new HashMap<>();
    for (Column output : union.outputs()) {
      int columnIndex = output.findIndex(union.outputs());
      List<Expression> values = new ArrayList<>();
      for (PlanNode child : union.children()) {
        values.add(inputs.get(values.size()).rewrite(child.outputs().get(columnIndex)));
      }
      if (values.stream().noneMatch(ExpressionProperties::canFail)) {
        columns.put(output, values);
        continue;
      }
      Column value = context.allocateLike(output);
      Column error = context.allocate("value_error", DataType.TEXT);
      columns.put(value, values.stream().map(ErrorValues::replaceWithNull).toList());
      columns.put(error, values.stream().map(ErrorCalls::catchError).toList());
      definitions.put(output, ErrorCalls.raiseError(error, value));
    }
    List<Expression> predicates = List.of();
    if (inputs.stream().anyMatch(input -> !input.predicates().isEmpty())) {
      Column error = context.allocate("row_error", DataType.TEXT);
      columns.put(
          error,
          inputs.stream().map(input -> ErrorValues.catchFirstError(input.predicates())).toList());
      predicates = ErrorValues.createRowCheck(error);
    }
    return new Decorrelated(createUnion(inputs, columns), predicates, definitions);
  }

  private PlanNode createUnion(List<Decorrelated> inputs, Map<Column, List<Expression>> columns) {
    List<Column> outputs = List.copyOf(columns.keySet());
    List<PlanNode> children = new ArrayList<>();
    for (Decorrelated input : inputs) {
      int inputIndex = children.size();
      List<Expression> row =
          columns.values().stream().map(values -> values.get(inputIndex)).toList();
      children.add(new PlanNode.Project(input.plan(), context.allocateLike(outputs), row));
    }
    return new PlanNode.Union(children, outputs);
  }
}
