package dev.trivet.sql.planner;

import dev.trivet.columnar.ErrorDetail.PlanDemand;
import dev.trivet.expression.ErrorCalls;
import dev.trivet.expression.ExpressionProperties;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The operands of join conditions that have failed in earlier runs of one statement. Carrying an
 * error through a join takes a further join, so an operand is first evaluated in a form that
 * reports its first failure. The statement then runs again, and carries that operand's errors.
 */
public final class FailingOperands {
  private final Map<Expression, Integer> keysByOperand = new HashMap<>();
  private final Set<Integer> failedKeys = new HashSet<>();

  /** Records a plan's report. Returns false if the operand was already known to fail. */
  public boolean recordFailure(int operandKey) {
    return failedKeys.add(operandKey);
  }

  boolean hasFailed(Expression operand) {
    return ExpressionProperties.canFail(operand) && failedKeys.contains(getKey(operand));
  }

  /** Returns the conjuncts that hold where {@code comparison} is true and has no error. */
  List<Expression> listMatchTests(Expression comparison) {
    List<Expression> tests = new ArrayList<>();
    tests.add(Expressions.mapChildren(comparison, this::hideErrors));
    // IS NOT DISTINCT FROM would match the NULL that replaces an error.
    Expressions.getChildren(comparison).stream()
        .filter(this::hasFailed)
        .forEach(operand -> tests.add(Conditions.isNull(ErrorCalls.catchError(operand))));
    return tests;
  }

  /**
   * Returns a test that {@code comparison} is true, or undecided because of an operand that is
   * known to fail. A join can index each of its arms.
   */
  Expression acceptFailures(Expression comparison) {
    List<Expression> arms =
        new ArrayList<>(List.of(Expressions.combineConjuncts(listMatchTests(comparison))));
    for (Expression operand : Expressions.getChildren(comparison)) {
      if (hasFailed(operand)) {
        arms.add(
            Expressions.combineConjuncts(
                Plans.concatenate(
                    List.of(ErrorValues.testFailure(operand)),
                    ErrorValues.listRemainingTests(comparison, operand))));
      }
    }
    return Conditions.combineDisjuncts(arms);
  }

  /**
   * Returns {@code operand} without its errors. They are NULL if it is known to fail, and otherwise
   * raise its report, which no plan catches.
   */
  Expression hideErrors(Expression operand) {
    if (!ExpressionProperties.canFail(operand) || hasFailed(operand)) {
      return ErrorValues.replaceWithNull(operand);
    }
    Expression report =
        ErrorCalls.createDemandPredicate(
            new PlanDemand(PlanDemand.Part.FAILING_OPERAND, getKey(operand)));
    Expression unreachable = Constant.ofNull(operand.type());
    return new Expression.Case(
        List.of(Conditions.isNull(ErrorCalls.catchError(operand)), report),
        List.of(operand, unreachable),
        unreachable);
  }

  /** Ignores the identifiers of columns, which differ between bindings and copies of a plan. */
  private int getKey(Expression operand) {
    Map<Column, Column> normalized = new HashMap<>();
    for (Column column : Expressions.findColumns(operand)) {
      normalized.put(column, new Column(0, column.name(), column.type()));
    }
    int nextKey = keysByOperand.size();
    return keysByOperand.computeIfAbsent(Expressions.substitute(operand, normalized), _ -> nextKey);
  }
}
