package dev.trivet.expression;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.ErrorDetail.PlanDemand;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.function.Implementation;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import java.util.List;

/**
 * The calls by which a plan carries a data exception as a TEXT value, and raises it only if a
 * result needs the row. SQL cannot name them.
 */
public final class ErrorCalls {

  static final String CATCH_FUNCTION = "catch_error";
  static final String RAISE_FUNCTION = "raise_error";

  static final Implementation RAISE_IMPLEMENTATION =
      Implementation.ofLong(
          row -> {
            String text = row.getString(0);
            if (text.isEmpty()) {
              // A dictionary can have an empty entry in place of NULL, which no row uses.
              return 0;
            }
            throw decodeError(text);
          });

  private ErrorCalls() {}

  /** Returns the data exception that {@code value} raises, or NULL if it raises none. */
  public static Expression catchError(Expression value) {
    // An error that is a value already needs no exception for each row.
    if (value instanceof Expression.Case choice
        && choice.conditions().getFirst() instanceof Call call
        && isRaiseCall(call)
        && choice.equals(raiseError(call.arguments().getFirst(), choice.otherwise()))) {
      return new Expression.Coalesce(
          List.of(call.arguments().getFirst(), catchError(choice.otherwise())));
    }
    return new Call(CATCH_FUNCTION, List.of(value), DataType.TEXT);
  }

  /**
   * Returns {@code value} where {@code error}, from {@link #catchError}, is NULL, else raises it.
   */
  public static Expression raiseError(Expression error, Expression value) {
    return new Expression.Case(
        List.of(new Call(RAISE_FUNCTION, List.of(error), DataType.BOOLEAN)),
        List.of(Expression.Constant.ofNull(value.type())),
        value);
  }

  /**
   * Returns a predicate that ends the run on every row, so that {@code demand} is met in the next.
   */
  public static Expression createDemandPredicate(PlanDemand demand) {
    return createFailingPredicate(
        TrivetException.ofDetail(
            SqlState.CARDINALITY_VIOLATION, "the statement must run again: " + demand, demand));
  }

  /** Returns a predicate that raises {@code error} on every row. */
  public static Expression createFailingPredicate(TrivetException error) {
    Expression text = Expression.Constant.ofString(DataType.TEXT, encodeError(error));
    return new Call(RAISE_FUNCTION, List.of(text), DataType.BOOLEAN);
  }

  /**
   * Returns {@code fallback} where {@code value}, which is not volatile, raises a data exception.
   */
  public static Expression replaceErrors(Expression value, Expression fallback) {
    Expression succeeds = new Call("is_null", List.of(catchError(value)), DataType.BOOLEAN);
    return ExpressionProperties.canFail(value)
        ? new Expression.Case(List.of(succeeds), List.of(value), fallback)
        : value;
  }

  public static boolean isRaiseCall(Expression expression) {
    return expression instanceof Call call && call.function().equals(RAISE_FUNCTION);
  }

  /** The form is the state, for a demand also {@code :part:key}, then a space and the message. */
  static String encodeError(TrivetException error) {
    String fields =
        error.getDetail() instanceof PlanDemand demand
            ? ":" + demand.part() + ":" + demand.key()
            : "";
    return error.getSqlState().name() + fields + " " + error.getMessage();
  }

  static TrivetException decodeError(String text) {
    int messageStart = text.indexOf(' ') + 1;
    String[] fields = text.substring(0, messageStart - 1).split(":", -1);
    return TrivetException.ofDetail(
        SqlState.valueOf(fields[0]),
        text.substring(messageStart),
        fields.length == 1
            ? null
            : new PlanDemand(PlanDemand.Part.valueOf(fields[1]), Integer.parseInt(fields[2])));
  }
}
