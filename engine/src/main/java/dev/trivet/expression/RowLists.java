package dev.trivet.expression;

import dev.trivet.columnar.DataType;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.And;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expression.InList;
import dev.trivet.plan.Expression.Or;
import dev.trivet.plan.Expressions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Replaces the arms of {@code (a = 1 AND b = 2) OR (a = 3 AND b = 4) OR ...}, which is also how
 * {@code (a, b) IN (...)} is bound, with one hash lookup. It does the same for the negation, a
 * conjunction of {@code (a <> 1 OR b <> 2)}.
 */
final class RowLists {
  /**
   * Three-valued IN for a row. Its arguments are the row's fields, and then a constant from {@link
   * RowListEvaluator#encodeRows}. SQL cannot name it.
   */
  static final String FUNCTION = "row_in_list";

  private static final int MIN_ROW_COUNT = 8;

  /** A comparison of {@code operands} with {@code values}. Both are empty for any other term. */
  private record RowTest(List<Expression> operands, List<Constant> values) {}

  private RowLists() {}

  /** Returns an equivalent of the folded {@code expression}. */
  static Expression rewriteNode(Expression expression) {
    boolean isNegated = expression instanceof And;
    if (!(isNegated || expression instanceof Or)
        || Expressions.getChildren(expression).size() < MIN_ROW_COUNT) {
      return expression;
    }
    List<Expression> terms = Expressions.getChildren(expression);
    List<RowTest> tests = terms.stream().map(term -> parseTest(term, isNegated)).toList();
    Map<List<Expression>, List<List<Constant>>> lists =
        tests.stream()
            .collect(
                Collectors.groupingBy(
                    RowTest::operands,
                    HashMap::new,
                    Collectors.mapping(RowTest::values, Collectors.toList())));
    lists
        .entrySet()
        .removeIf(
            list -> list.getValue().size() < MIN_ROW_COUNT || !canEvaluateOnce(list.getKey()));
    Set<List<Expression>> replacedOperands = new HashSet<>();
    List<Expression> results = new ArrayList<>();
    for (int i = 0; i < terms.size(); i++) {
      List<Expression> operands = tests.get(i).operands;
      List<List<Constant>> rows = lists.get(operands);
      if (rows == null) {
        results.add(terms.get(i));
      } else if (replacedOperands.add(operands)) {
        Expression lookup = createLookup(operands, rows);
        results.add(isNegated ? new Call("not", List.of(lookup), DataType.BOOLEAN) : lookup);
      }
    }
    return isNegated || results.size() == 1
        ? Expressions.combineConjuncts(results)
        : new Or(results);
  }

  /** Each operand but the first is guarded by the comparisons before it. */
  private static boolean canEvaluateOnce(List<Expression> operands) {
    return !operands.isEmpty()
        && operands.stream().noneMatch(ExpressionProperties::isVolatile)
        && operands.stream().skip(1).noneMatch(ExpressionProperties::canFail);
  }

  private static RowTest parseTest(Expression term, boolean isNegated) {
    RowTest test = new RowTest(new ArrayList<>(), new ArrayList<>());
    boolean hasSeveralFields = isNegated ? term instanceof Or : term instanceof And;
    for (Expression field : hasSeveralFields ? Expressions.getChildren(term) : List.of(term)) {
      if (!(field instanceof Call call) || !call.function().equals(isNegated ? "<>" : "=")) {
        return new RowTest(List.of(), List.of());
      }
      List<Expression> sides =
          call.arguments().getFirst() instanceof Constant
              ? call.arguments().reversed()
              : call.arguments();
      if (!(sides.getLast() instanceof Constant value)
          || value.isNull()
          || !value.type().isKeyCompatible(sides.getFirst().type())) {
        return new RowTest(List.of(), List.of());
      }
      test.operands.add(sides.getFirst());
      test.values.add(value);
    }
    return test;
  }

  /** The list of each field is implied. It can skip pages, and move to one input of a join. */
  private static Expression createLookup(List<Expression> operands, List<List<Constant>> rows) {
    List<Expression> conjuncts = new ArrayList<>();
    for (Expression operand : operands) {
      int field = conjuncts.size();
      conjuncts.add(
          new InList(operand, rows.stream().map(row -> row.get(field)).distinct().toList()));
    }
    if (operands.size() > 1) {
      List<Expression> arguments = new ArrayList<>(operands);
      arguments.add(RowListEvaluator.encodeRows(rows));
      conjuncts.add(new Call(FUNCTION, arguments, DataType.BOOLEAN));
    }
    return Expressions.combineConjuncts(conjuncts);
  }
}
