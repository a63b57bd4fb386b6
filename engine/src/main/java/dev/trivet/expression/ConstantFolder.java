package dev.trivet.expression;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.Vector;
import dev.trivet.expression.value.Constants;
import dev.trivet.io.Futures;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.And;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Case;
import dev.trivet.plan.Expression.Cast;
import dev.trivet.plan.Expression.Coalesce;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expression.InList;
import dev.trivet.plan.Expression.Or;
import dev.trivet.plan.Expressions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Evaluates the parts of an expression that read no column. */
public final class ConstantFolder {
  /** Functions that can fail, and that PostgreSQL does not fold because they depend on settings. */
  private static final Set<String> STABLE_FUNCTIONS =
      Set.of(
          "format",
          "make_timestamptz",
          "parse_text",
          "to_char",
          "to_date",
          "to_number",
          "to_timestamp");

  private ConstantFolder() {}

  /**
   * Simplifies {@code expression} and keeps its type. It throws only if canceled: a part that fails
   * is left for run time, where no row may reach it.
   */
  public static Expression fold(Expression expression) {
    return RowLists.rewriteNode(
        foldNode(
            OperandRewrites.rewriteNode(
                Expressions.mapChildren(expression, ConstantFolder::fold))));
  }

  /** Returns the value of an expression that reads no column, or throws its error. */
  public static Constant evaluate(Expression expression) {
    if (expression instanceof Constant constant) {
      return constant;
    }
    Vector result = ExpressionCompiler.compile(expression, List.of()).evaluate(new Batch(1));
    return Constants.fromVector(expression.type(), result, 0);
  }

  /** Simplifies the root of an expression whose children are already folded. */
  static Expression foldNode(Expression expression) {
    return switch (expression) {
      case Column _, Constant _ -> expression;
      case And _ -> foldLogical(expression, Constant.FALSE, Constant.TRUE, And::new);
      case Or _ -> foldLogical(expression, Constant.TRUE, Constant.FALSE, Or::new);
      case Case choice -> foldCase(choice);
      case Coalesce coalesce -> foldCoalesce(coalesce);
      case Cast cast when cast.argument().type().equals(cast.type()) -> cast.argument();
      case Call call
          when call.arguments().stream().anyMatch(ConstantFolder::isNull)
              && ExpressionProperties.isStrict(call)
              && call.arguments().stream().noneMatch(ConstantFolder::isDeferredError) ->
          Constant.ofNull(call.type());
      case Call _, Cast _, InList _ -> tryEvaluate(expression);
    };
  }

  private static Expression tryEvaluate(Expression expression) {
    if (!Expressions.getChildren(expression).stream().allMatch(Constant.class::isInstance)
        || ExpressionProperties.isVolatile(expression)) {
      return expression;
    }
    try {
      Constant value = evaluate(expression);
      // PostgreSQL gets this NULL only at run time, so it drops no other operand.
      return value.isNull() && isStable(expression) ? expression : value;
    } catch (TrivetException _) {
      Futures.checkInterrupted();
      return expression;
    }
  }

  private static Expression foldLogical(
      Expression expression,
      Constant deciding,
      Constant neutral,
      Function<List<Expression>, Expression> constructor) {
    List<Expression> terms =
        Expressions.getChildren(expression).stream()
            .flatMap(
                term ->
                    term.getClass() == expression.getClass()
                        ? Expressions.getChildren(term).stream()
                        : Stream.of(term))
            .filter(term -> !term.equals(neutral))
            .filter(distinctUnlessVolatile())
            .toList();
    if (terms.contains(deciding)) {
      return deciding;
    }
    return switch (terms.size()) {
      case 0 -> neutral;
      case 1 -> terms.getFirst();
      default -> constructor.apply(terms);
    };
  }

  private static Predicate<Expression> distinctUnlessVolatile() {
    Set<Expression> seen = new HashSet<>();
    return term -> seen.add(term) || ExpressionProperties.isVolatile(term);
  }

  private static Expression foldCase(Case choice) {
    List<Expression> conditions = new ArrayList<>();
    List<Expression> results = new ArrayList<>();
    Expression otherwise = choice.otherwise();
    for (int branch = 0; branch < choice.conditions().size(); branch++) {
      Expression condition = choice.conditions().get(branch);
      if (condition.equals(Constant.TRUE)) {
        otherwise = choice.results().get(branch);
        break;
      }
      if (!(condition instanceof Constant)) {
        conditions.add(condition);
        results.add(choice.results().get(branch));
      }
    }
    return conditions.isEmpty() ? otherwise : new Case(conditions, results, otherwise);
  }

  private static Expression foldCoalesce(Coalesce coalesce) {
    List<Expression> arguments = new ArrayList<>();
    for (Expression argument : coalesce.arguments()) {
      if (!isNull(argument)) {
        arguments.add(argument);
        if (argument instanceof Constant) {
          break;
        }
      }
    }
    return switch (arguments.size()) {
      case 0 -> Constant.ofNull(coalesce.type());
      case 1 -> arguments.getFirst();
      default -> new Coalesce(arguments);
    };
  }

  /**
   * A folded expression of constants that is no constant itself has failed to evaluate. A stable
   * call does not count: PostgreSQL drops it beside a NULL without evaluating it.
   */
  private static boolean isDeferredError(Expression folded) {
    List<Expression> children = Expressions.getChildren(folded);
    return children.stream().allMatch(Constant.class::isInstance)
        ? !children.isEmpty() && !isStable(folded)
        : children.stream().allMatch(child -> child instanceof Constant || isDeferredError(child));
  }

  private static boolean isStable(Expression expression) {
    if (expression instanceof Cast cast) {
      return cast.argument().type().isString()
          && List.of(DataType.DATE, DataType.TIME, DataType.TIMESTAMP, DataType.INTERVAL)
              .contains(cast.type());
    }
    return expression instanceof Call call
        && ((STABLE_FUNCTIONS.contains(call.function())
                && !(call.function().equals("to_timestamp") && call.arguments().size() == 1))
            || call.arguments().stream()
                .anyMatch(argument -> argument.type().equals(DataType.TIMESTAMPTZ)));
  }

  private static boolean isNull(Expression expression) {
    return expression instanceof Constant constant && constant.isNull();
  }
}
