package dev.trivet.optimizer.rewrite;

import dev.trivet.columnar.DataType;
import dev.trivet.expression.ConstantFolder;
import dev.trivet.expression.ExpressionProperties;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expression.InList;
import dev.trivet.plan.Expression.Or;
import dev.trivet.plan.Expressions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Analysis and normalization of predicates. */
public final class Predicates {
  private static final Set<String> COMPARISONS = Set.of("=", "<>", "<", "<=", ">", ">=");
  private static final Set<String> NULL_SAFE_TESTS = Set.of("is_null", "is_not_distinct_from");

  private Predicates() {}

  /** An equality whose operands can be hashed alike. If {@code nullSafe}, NULL equals NULL. */
  public record Equality(Expression left, Expression right, boolean nullSafe) {}

  /** Returns the equality that {@code predicate} states, or null if it cannot be a join key. */
  public static @Nullable Equality findEquality(Expression predicate) {
    if (predicate instanceof Call(String function, List<Expression> arguments, DataType _)
        && (function.equals("=") || function.equals("is_not_distinct_from"))
        && arguments.getFirst().type().isKeyCompatible(arguments.getLast().type())
        && !ExpressionProperties.isVolatile(predicate)) {
      return new Equality(arguments.getFirst(), arguments.getLast(), !function.equals("="));
    }
    return null;
  }

  /** Returns the two columns of {@code column = column}, or else an empty list. */
  public static List<Column> findEqualColumns(Expression predicate) {
    return findEquality(predicate) instanceof Equality(Column left, Column right, boolean nullSafe)
            && !nullSafe
            && !left.equals(right)
        ? List.of(left, right)
        : List.of();
  }

  public static Expression createNotNullTest(Expression value) {
    return new Call("not", List.of(createNullTest(value)), DataType.BOOLEAN);
  }

  static Expression createNullTest(Expression value) {
    return new Call("is_null", List.of(value), DataType.BOOLEAN);
  }

  public static Expression createEquality(Expression left, Expression right) {
    return new Call("=", List.of(left, right), DataType.BOOLEAN);
  }

  /**
   * Returns the column that {@code predicate} compares with constants and nothing else, or null.
   */
  static @Nullable Column findComparedColumn(Expression predicate) {
    if (predicate instanceof InList(Column column, List<Constant> _)) {
      return column;
    }
    if (predicate instanceof Call call && COMPARISONS.contains(call.function())) {
      Expression left = call.arguments().getFirst();
      Expression right = call.arguments().getLast();
      Expression operand =
          left instanceof Constant ? right : right instanceof Constant ? left : null;
      return operand instanceof Column column ? column : null;
    }
    return null;
  }

  /**
   * Returns the distinct folded conjuncts, with those common to all arms of an OR moved out of it.
   */
  static List<Expression> normalize(List<Expression> predicates) {
    List<Expression> conjuncts = new ArrayList<>();
    Set<Expression> seen = new HashSet<>();
    for (Expression predicate : predicates) {
      for (Expression conjunct : Expressions.splitConjuncts(ConstantFolder.fold(predicate))) {
        for (Expression term :
            conjunct instanceof Or or ? simplifyDisjunction(or) : List.of(conjunct)) {
          if (seen.add(term) || ExpressionProperties.isVolatile(term)) {
            conjuncts.add(term);
          }
        }
      }
    }
    return conjuncts;
  }

  static boolean isNeverTrue(Expression predicate) {
    return predicate instanceof Constant && !predicate.equals(Constant.TRUE);
  }

  static boolean readsOnly(Expression expression, Set<Column> columns) {
    return columns.containsAll(Expressions.findColumns(expression));
  }

  /** Returns whether {@code predicate} may be evaluated on any rows that have {@code columns}. */
  static boolean canMoveTo(Expression predicate, Set<Column> columns) {
    return readsOnly(predicate, columns) && !ExpressionProperties.isVolatile(predicate);
  }

  /**
   * Returns whether {@code expression} may differ between rows whose columns are equal, as {@code
   * scale(x)} does between 1.0 and 1.00.
   */
  static boolean distinguishesEqualValues(Expression expression) {
    if (expression instanceof Column column) {
      return !column.type().isCanonical();
    }
    boolean isComparison =
        expression instanceof InList
            || (expression instanceof Call call
                && (COMPARISONS.contains(call.function())
                    || NULL_SAFE_TESTS.contains(call.function())));
    return Expressions.getChildren(expression).stream()
        .filter(operand -> !(isComparison && isColumnValue(operand)))
        .anyMatch(Predicates::distinguishesEqualValues);
  }

  /** Returns whether {@code operand} is a column, or its conversion for a comparison of floats. */
  private static boolean isColumnValue(Expression operand) {
    return operand instanceof Column
        || (operand instanceof Expression.Cast(Column _, DataType type) && type.isFloatingPoint());
  }

  /** Returns a predicate over {@code columns} that {@code disjunction} implies, or TRUE. */
  static Expression projectDisjunction(Or disjunction, Set<Column> columns) {
    List<Expression> arms = new ArrayList<>();
    for (Expression arm : disjunction.arguments()) {
      List<Expression> terms =
          Expressions.splitConjuncts(arm).stream()
              .map(term -> term instanceof Or inner ? projectDisjunction(inner, columns) : term)
              .filter(
                  term ->
                      !term.equals(Constant.TRUE)
                          && canEvaluateEarly(term)
                          && readsOnly(term, columns))
              .toList();
      if (terms.isEmpty()) {
        return Constant.TRUE;
      }
      arms.add(Expressions.combineConjuncts(terms));
    }
    return new Or(arms);
  }

  /** A term of an OR is guarded by the terms before it, so it may move only if it cannot fail. */
  static boolean canEvaluateEarly(Expression term) {
    return !ExpressionProperties.canFail(term) && !ExpressionProperties.isVolatile(term);
  }

  /** As a predicate, {@code a = b OR (a IS NULL AND b IS NULL)} is a null-safe equality. */
  private static List<Expression> simplifyDisjunction(Or disjunction) {
    for (List<Expression> arms :
        List.of(disjunction.arguments(), disjunction.arguments().reversed())) {
      if (arms.size() == 2
          && findEquality(arms.getFirst())
              instanceof Equality(Expression left, Expression right, boolean _)
          && Set.copyOf(Expressions.splitConjuncts(arms.getLast()))
              .equals(
                  Set.copyOf(
                      List.of(
                          createNullTest(removeWidening(left)),
                          createNullTest(removeWidening(right)))))) {
        return List.of(new Call("is_not_distinct_from", List.of(left, right), DataType.BOOLEAN));
      }
    }
    return factorDisjunction(disjunction);
  }

  /** Removes the cast that a comparison of two types adds, and a test for NULL does not. */
  private static Expression removeWidening(Expression operand) {
    return operand instanceof Expression.Cast cast && !ExpressionProperties.canFail(cast)
        ? cast.argument()
        : operand;
  }

  private static List<Expression> factorDisjunction(Or disjunction) {
    List<List<Expression>> arms =
        disjunction.arguments().stream().map(Expressions::splitConjuncts).toList();
    List<Expression> common =
        arms.getFirst().stream()
            .filter(
                term -> arms.stream().allMatch(arm -> arm.contains(term)) && canEvaluateEarly(term))
            .toList();
    if (common.isEmpty()) {
      return List.of(disjunction);
    }
    List<Expression> remainders =
        arms.stream()
            .map(
                arm ->
                    Expressions.combineConjuncts(
                        arm.stream().filter(term -> !common.contains(term)).toList()))
            .toList();
    return remainders.contains(Constant.TRUE)
        ? common
        : PlanNodes.concat(common, List.of(new Or(remainders)));
  }
}
