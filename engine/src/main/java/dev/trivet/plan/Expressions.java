package dev.trivet.plan;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.HeapAccount;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.plan.Expression.And;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Case;
import dev.trivet.plan.Expression.Cast;
import dev.trivet.plan.Expression.Coalesce;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expression.InList;
import dev.trivet.plan.Expression.Or;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Traversal and construction of expressions. */
public final class Expressions {
  /** The heap that a term takes in a plan. */
  public static final int BYTES_PER_TERM = 48;

  private static final int MAX_TERM_COUNT = 200_000;

  /** Every traversal charges this for a term, which makes all rewrites preemptible. */
  private static final int OPERATIONS_PER_TERM = 64;

  /** Reads a long of any type as a BIGINT. Only the optimizer creates calls of it. */
  public static final String PHYSICAL_VALUE_FUNCTION = "physical_value";

  private Expressions() {}

  public static Expression getPhysicalValue(Expression value) {
    return new Call(PHYSICAL_VALUE_FUNCTION, List.of(value), DataType.BIGINT);
  }

  public static List<Expression> getChildren(Expression expression) {
    TimeSlice.chargeWork(OPERATIONS_PER_TERM);
    return switch (expression) {
      case Column _, Constant _ -> List.of();
      case Call call -> call.arguments();
      case Cast cast -> List.of(cast.argument());
      case And and -> and.arguments();
      case Or or -> or.arguments();
      case Coalesce coalesce -> coalesce.arguments();
      case InList in -> List.of(in.argument());
      case Case choice -> {
        List<Expression> children = new ArrayList<>(choice.conditions());
        children.addAll(choice.results());
        children.add(choice.otherwise());
        yield children;
      }
    };
  }

  /** Returns {@code expression} with {@code mapper} applied to each direct child. */
  public static Expression mapChildren(Expression expression, UnaryOperator<Expression> mapper) {
    TimeSlice.chargeWork(OPERATIONS_PER_TERM);
    return switch (expression) {
      case Column _, Constant _ -> expression;
      case Call call -> new Call(call.function(), mapAll(call.arguments(), mapper), call.type());
      case Cast cast -> new Cast(mapper.apply(cast.argument()), cast.type());
      case And and -> new And(mapAll(and.arguments(), mapper));
      case Or or -> new Or(mapAll(or.arguments(), mapper));
      case Coalesce coalesce -> new Coalesce(mapAll(coalesce.arguments(), mapper));
      case InList in -> new InList(mapper.apply(in.argument()), in.values());
      case Case choice ->
          new Case(
              mapAll(choice.conditions(), mapper),
              mapAll(choice.results(), mapper),
              mapper.apply(choice.otherwise()));
    };
  }

  /** Replaces each column that is a key of {@code replacements}. */
  public static Expression substitute(
      Expression expression, Map<Column, ? extends Expression> replacements) {
    return checkSize(replaceColumns(expression, replacements));
  }

  /**
   * Returns {@code expression}, unless it is too large to traverse. Repeating an operand at each
   * level makes an expression grow exponentially with its depth.
   */
  public static Expression checkSize(Expression expression) {
    countTerms(expression, 0);
    return expression;
  }

  /** Returns the columns that {@code expression} reads, in order of first use. */
  public static Set<Column> findColumns(Expression expression) {
    Set<Column> columns = new LinkedHashSet<>();
    collectColumns(expression, columns);
    return columns;
  }

  /** Returns the terms of a conjunction. TRUE has none. */
  public static List<Expression> splitConjuncts(Expression predicate) {
    if (predicate instanceof And and) {
      return and.arguments().stream().flatMap(term -> splitConjuncts(term).stream()).toList();
    }
    return predicate.equals(Constant.TRUE) ? List.of() : List.of(predicate);
  }

  /** Returns the conjunction of {@code conjuncts}, or TRUE if there are none. */
  public static Expression combineConjuncts(List<Expression> conjuncts) {
    return switch (conjuncts.size()) {
      case 0 -> Constant.TRUE;
      case 1 -> conjuncts.getFirst();
      default -> new And(List.copyOf(conjuncts));
    };
  }

  private static Expression replaceColumns(
      Expression expression, Map<Column, ? extends Expression> replacements) {
    if (expression instanceof Column column) {
      Expression replacement = replacements.get(column);
      return replacement == null ? column : replacement;
    }
    return mapChildren(expression, child -> replaceColumns(child, replacements));
  }

  private static int countTerms(Expression expression, int precedingCount) {
    if (precedingCount >= MAX_TERM_COUNT) {
      throw new TrivetException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "an expression expands beyond the limit of " + MAX_TERM_COUNT + " terms");
    }
    int termCount = precedingCount + 1;
    for (Expression child : getChildren(expression)) {
      termCount = countTerms(child, termCount);
    }
    return termCount;
  }

  private static void collectColumns(Expression expression, Set<Column> columns) {
    if (expression instanceof Column column) {
      columns.add(column);
    }
    for (Expression child : getChildren(expression)) {
      collectColumns(child, columns);
    }
  }

  private static List<Expression> mapAll(List<Expression> list, UnaryOperator<Expression> mapper) {
    return HeapAccount.chargeObject(
        list.stream().map(mapper).toList(), (long) list.size() * BYTES_PER_TERM);
  }
}
