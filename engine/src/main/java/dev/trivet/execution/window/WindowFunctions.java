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
import dev.trivet.expression.resolver.Casts;
import dev.trivet.plan.Column;
import dev.trivet.plan.WindowKind;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions that accept {@code OVER}, with PostgreSQL's argument and result types. */
public final class WindowFunctions {
  public static final Set<String> NAMES =
      Stream.of(WindowKind.values())
          .map(WindowKind::toString)
          .collect(Collectors.toUnmodifiableSet());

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
    WindowKind function = WindowKind.valueOf(name.toUpperCase(Locale.ROOT));
    Signature signature =
        argumentTypes.isEmpty()
            ? resolveRanking(function)
            : resolveWithArguments(function, argumentTypes);
    if (signature == null) {
      throw Signature.createUndefinedError(name, argumentTypes);
    }
    return signature;
  }

  private static @Nullable Signature resolveRanking(WindowKind function) {
    return switch (function) {
      case ROW_NUMBER, RANK, DENSE_RANK -> new Signature(function, List.of(), BIGINT);
      case PERCENT_RANK, CUME_DIST -> new Signature(function, List.of(), DOUBLE);
      default -> null;
    };
  }

  private static @Nullable Signature resolveWithArguments(
      WindowKind function, List<DataType> types) {
    int count = types.size();
    if (function == WindowKind.NTILE) {
      return count == 1 && isCastableToInteger(types.getFirst())
          ? new Signature(function, List.of(INTEGER), INTEGER)
          : null;
    }
    boolean hasValidCount =
        switch (function) {
          case LAG, LEAD -> count <= 3;
          case FIRST_VALUE, LAST_VALUE -> count == 1;
          case NTH_VALUE -> count == 2;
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
      type = Casts.findCommonType(function.toString(), results);
    }
    return new Signature(function, List.of(type, INTEGER, type).subList(0, count), type);
  }

  private static boolean isCastableToInteger(DataType type) {
    return type.kind() == Kind.SMALLINT
        || type.kind() == Kind.INTEGER
        || type.kind() == Kind.UNKNOWN;
  }
}
