package dev.trivet.sql.planner;

import dev.trivet.columnar.DataType;
import dev.trivet.expression.ErrorCalls;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The part of {@link ErrorDeferral} for the keys of inner joins. A row whose key fails could match
 * any row. In place of those pairs, a further branch emits it once, as an uncertain row in which
 * the other inputs' columns have its error. Inputs that are too large to copy for that branch give
 * the pairs.
 */
record InnerJoinDeferral(PlanContext context) {
  /** The uncertain {@code rows} on which {@code operand} fails. */
  private record ErrorBranch(PlanNode rows, Expression operand, Column error) {}

  static boolean isFallibleKey(Expression conjunct, PlanNode plan) {
    return conjunct instanceof Expression.Call call
        && (call.function().equals("=") || call.function().equals("is_not_distinct_from"))
        && ErrorDeferral.isDeferrable(call)
        && call.arguments().stream()
            .noneMatch(operand -> Expressions.findColumns(operand).isEmpty())
        && Plans.listNodes(plan).stream()
            .noneMatch(
                node -> node instanceof PlanNode.Leaf && PlanProperties.readsOnly(call, node));
  }

  /** Moves the join keys among the deferred predicates of {@code rows} into its plan. */
  Decorrelated applyKeys(Decorrelated rows) {
    FailingOperands operands = context.getFailingOperands();
    List<Expression> reportingKeys = new ArrayList<>();
    List<Expression> failingKeys = new ArrayList<>();
    List<Expression> others = new ArrayList<>();
    for (Expression predicate : rows.predicates()) {
      if (!isFallibleKey(predicate, rows.plan())) {
        others.add(predicate);
      } else if (Expressions.getChildren(predicate).stream().anyMatch(operands::hasFailed)) {
        failingKeys.add(predicate);
      } else {
        reportingKeys.addAll(operands.listMatchTests(predicate));
      }
    }
    Decorrelated joined =
        new Decorrelated(Plans.filter(rows.plan(), reportingKeys), others, rows.definitions());
    if (failingKeys.isEmpty()) {
      return joined;
    }
    return context.canCopyJoinInput(joined.plan())
        ? applyFailingKeys(joined, failingKeys)
        : keepUndecidedPairs(joined, failingKeys);
  }

  private Decorrelated keepUndecidedPairs(Decorrelated rows, List<Expression> keys) {
    PlanNode pairs =
        Plans.filter(
            rows.plan(), keys.stream().map(context.getFailingOperands()::acceptFailures).toList());
    Column error = context.allocate("key_error", DataType.TEXT);
    return new Decorrelated(
        Plans.extend(
            Plans.filter(pairs, ErrorValues.acceptFailures(rows.predicates())),
            List.of(error),
            List.of(ErrorValues.catchFirstError(Plans.concatenate(rows.predicates(), keys)))),
        ErrorValues.createRowCheck(error),
        rows.definitions());
  }

  private Decorrelated applyFailingKeys(Decorrelated rows, List<Expression> keys) {
    FailingOperands operands = context.getFailingOperands();
    PlanNode plan =
        Plans.filter(shareJoinInputs(rows.plan()), ErrorValues.acceptFailures(rows.predicates()));
    List<ErrorBranch> branches = new ArrayList<>();
    List<Expression> matchTests = new ArrayList<>();
    for (Expression key : keys) {
      matchTests.addAll(operands.listMatchTests(key));
      for (Expression operand : Expressions.getChildren(key)) {
        if (operands.hasFailed(operand)) {
          branches.add(createErrorBranch(plan, keys, key, operand));
        }
      }
    }
    return uniteBranches(rows.withPlan(Plans.filter(plan, matchTests)), branches);
  }

  private ErrorBranch createErrorBranch(
      PlanNode plan, List<Expression> keys, Expression key, Expression operand) {
    List<Expression> tests = new ArrayList<>(ErrorValues.listRemainingTests(key, operand));
    tests.add(ErrorValues.testFailure(operand));
    tests.addAll(
        ErrorValues.acceptFailures(keys.stream().filter(other -> !other.equals(key)).toList()));
    return new ErrorBranch(
        JoinComponents.reduceToComponent(
            context, Plans.filter(plan, tests), Expressions.findColumns(operand)),
        operand,
        context.allocate("key_error", DataType.TEXT));
  }

  private Decorrelated uniteBranches(Decorrelated matches, List<ErrorBranch> branches) {
    List<Column> columns = matches.plan().outputs();
    Column matchError = context.allocate("row_error", DataType.TEXT);
    List<Column> errors =
        Plans.concatenate(List.of(matchError), branches.stream().map(ErrorBranch::error).toList());
    List<Column> layout = Plans.concatenate(columns, errors);
    List<PlanNode> children = new ArrayList<>();
    for (ErrorBranch branch : branches) {
      children.add(copyBranch(branch.rows, branch.error, List.of(branch.operand), layout));
    }
    children.add(copyBranch(matches.plan(), matchError, matches.predicates(), layout));

    List<Column> outputs = new ArrayList<>();
    Map<Column, Expression> unknownValues = new HashMap<>();
    for (Column column : columns) {
      List<Column> causes =
          branches.stream()
              .filter(branch -> !branch.rows.outputs().contains(column))
              .map(ErrorBranch::error)
              .toList();
      outputs.add(causes.isEmpty() ? column : context.allocateLike(column));
      if (!causes.isEmpty()) {
        unknownValues.put(
            column, ErrorCalls.raiseError(ErrorValues.selectFirstError(causes), outputs.getLast()));
      }
    }
    Map<Column, Expression> definitions = new HashMap<>(matches.definitions());
    definitions.replaceAll((_, value) -> Expressions.substitute(value, unknownValues));
    definitions.putAll(unknownValues);
    return new Decorrelated(
        new PlanNode.Union(children, Plans.concatenate(outputs, errors)),
        ErrorValues.createRowCheck(ErrorValues.selectFirstError(errors)),
        definitions);
  }

  /**
   * Returns a copy of {@code rows} with a column for each of {@code layout}. The column {@code
   * error} has the first error of {@code values}, and the others that {@code rows} lacks are NULL.
   */
  private PlanNode copyBranch(
      PlanNode rows, Column error, List<Expression> values, List<Column> layout) {
    PlanNode extended =
        Plans.extend(rows, List.of(error), List.of(ErrorValues.catchFirstError(values)));
    PlanContext.Copy copy = context.copy(extended);
    return new PlanNode.Project(
        copy.plan(),
        context.allocateLike(layout),
        layout.stream()
            .<Expression>map(
                column ->
                    extended.outputs().contains(column)
                        ? copy.getColumn(column)
                        : Constant.ofNull(column.type()))
            .toList());
  }

  /** Makes {@code plan} repeatable without storing an inner join whose keys are still to come. */
  private PlanNode shareJoinInputs(PlanNode plan) {
    if (!PlanProperties.isOperatorRepeatable(plan)) {
      return context.share(plan);
    }
    return switch (plan) {
      case PlanNode.Filter filter ->
          new PlanNode.Filter(shareJoinInputs(filter.input()), filter.predicate());
      case PlanNode.Project project ->
          new PlanNode.Project(
              shareJoinInputs(project.input()), project.outputs(), project.expressions());
      case PlanNode.Join join ->
          Plans.rejoin(
              join, shareJoinInputs(join.left()), shareJoinInputs(join.right()), join.residual());
      default -> context.shareUnlessRepeatable(plan);
    };
  }
}
