package dev.trivet.execution.aggregation;

import static java.util.stream.Collectors.joining;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.value.Errors;
import java.util.List;

/**
 * A resolved aggregate or window function.
 *
 * @param function the canonical name, which the plan's call must use
 * @param argumentTypes the type to which the binder casts each argument
 */
public record Signature(String function, List<DataType> argumentTypes, DataType resultType) {
  /** Returns PostgreSQL's error for a call that matches no signature. */
  public static TrivetException createUndefinedError(String name, List<DataType> argumentTypes) {
    String arguments = argumentTypes.stream().map(Errors::getTypeName).collect(joining(", "));
    return new TrivetException(
        SqlState.UNDEFINED_FUNCTION, "function " + name + "(" + arguments + ") does not exist");
  }

  /** Returns {@code type}, or TEXT for an untyped literal. */
  public static DataType resolveUnknown(DataType type) {
    return type.kind() == DataType.Kind.UNKNOWN ? DataType.TEXT : type;
  }
}
