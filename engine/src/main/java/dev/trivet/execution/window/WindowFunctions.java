package dev.trivet.execution.window;

import static dev.trivet.columnar.DataType.BIGINT;
import static dev.trivet.columnar.DataType.DOUBLE;
import static dev.trivet.columnar.DataType.INTEGER;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.DataType.Kind;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.execution.aggregation.AggregateFunctions;
import dev.trivet.execution.aggregation.Signature;
import dev.trivet.expression.Casts;
import dev.trivet.plan.Column;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The functions that accept {@code OVER}, with PostgreSQL's argument and result types. */
public final class WindowFunctions {
  public static final Set<String> NAMES =
      Set.of(
          "row_number",
          "rank",
          "dense_rank",
          "percent_rank",
          "cume_dist",
          "ntile",
          "lag",
          "lead",
          "first_value",
          "last_value",
          "nth_value");

  private WindowFunctions() {}

  /** Returns whether {@code name} is valid only with {@code OVER}. */
  public static boolean isWindowFunction(String name) {
    return NAMES.contains(name);
  }

  /**
   * Returns the signature of a window function or of an aggregate over a frame.
   *
   * @throws TrivetException with UNDEFINED_FUNCTION if there is none
   */
  public static Signature resolve(String name, List<DataType> argumentTypes) {
    if (AggregateFunctions.isOrderedSet(name)) {
      throw new TrivetException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "OVER is not supported for ordered-set aggregate " + name);
    }
    if (!isWindowFunction(name)) {
      return AggregateFunctions.resolve(name, argumentTypes);
    }
    Signature signature =
        argumentTypes.isEmpty() ? resolveRanking(name) : resolveWithArguments(name, argumentTypes);
    if (signature == null) {
      throw Signature.createUndefinedError(name, argumentTypes);
    }
    return signature;
  }

  private static @Nullable Signature resolveRanking(String name) {
    return switch (name) {
      case "row_number", "rank", "dense_rank" -> new Signature(name, List.of(), BIGINT);
      case "percent_rank", "cume_dist" -> new Signature(name, List.of(), DOUBLE);
      default -> null;
    };
  }

  private static @Nullable Signature resolveWithArguments(String name, List<DataType> types) {
    int count = types.size();
    if (name.equals("ntile")) {
      return count == 1 && isCastableToInteger(types.getFirst())
          ? new Signature(name, List.of(INTEGER), INTEGER)
          : null;
    }
    boolean hasValidCount =
        switch (name) {
          case "lag", "lead" -> count <= 3;
          case "first_value", "last_value" -> count == 1;
          case "nth_value" -> count == 2;
          default -> false;
        };
    if (!hasValidCount || (count > 1 && !isCastableToInteger(types.get(1)))) {
      return null;
    }
    DataType type = Signature.resolveUnknown(types.getFirst());
    if (count == 3) {
      List<Column> results =
          List.of(
              new Column(0, "value", types.getFirst()), new Column(1, "default", types.getLast()));
      if (!Casts.haveCommonType(results)) {
        return null;
      }
      type = Casts.findCommonType(name, results);
    }
    return new Signature(name, List.of(type, INTEGER, type).subList(0, count), type);
  }

  private static boolean isCastableToInteger(DataType type) {
    return type.kind() == Kind.SMALLINT
        || type.kind() == Kind.INTEGER
        || type.kind() == Kind.UNKNOWN;
  }
}
