package dev.trivet.execution.aggregation;

import static dev.trivet.columnar.DataType.BIGINT;
import static dev.trivet.columnar.DataType.BOOLEAN;
import static dev.trivet.columnar.DataType.DOUBLE;
import static dev.trivet.columnar.DataType.INTERVAL;
import static dev.trivet.columnar.DataType.NUMERIC;
import static dev.trivet.columnar.DataType.TEXT;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.DataType.Kind;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.AggregateKind;
import dev.trivet.plan.AggregateKind.Family;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.SetFunction;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The aggregate functions, with PostgreSQL's argument and result types.
 *
 * <p>The arguments of an ordered-set aggregate are its direct arguments and then the {@code WITHIN
 * GROUP} column, which is also the call's one sort key: {@code percentile_cont(fraction, value)},
 * {@code percentile_disc(fraction, value)} and {@code mode(value)}.
 *
 * <p>The output column of an exact {@code sum} may have any exact type of the argument's scale. A
 * sum that does not fit it is an error.
 */
public final class AggregateFunctions {
  private static final Map<String, AggregateKind> KINDS_BY_NAME = indexKinds();

  public static final Set<String> NAMES = KINDS_BY_NAME.keySet();

  private AggregateFunctions() {}

  public static boolean isAggregate(String name) {
    return NAMES.contains(name);
  }

  /** Returns whether {@code name} requires {@code WITHIN GROUP}. */
  public static boolean isOrderedSet(String name) {
    AggregateKind kind = KINDS_BY_NAME.get(name);
    return kind != null && isOrderedSet(kind);
  }

  public static boolean isOrderedSet(SetFunction function) {
    return function instanceof AggregateKind kind && kind.getFamily() == Family.ORDERED_SET;
  }

  /**
   * Returns the signature that a call matches. {@code count(*)} has no arguments.
   *
   * @throws dev.trivet.columnar.TrivetException with UNDEFINED_FUNCTION if there is none
   */
  public static Signature resolve(String name, List<DataType> argumentTypes) {
    AggregateKind function = KINDS_BY_NAME.get(name);
    if (function == null) {
      throw Signature.createUndefinedError(name, argumentTypes);
    }
    Signature signature =
        switch (argumentTypes.size()) {
          case 0 ->
              function == AggregateKind.COUNT ? new Signature(function, List.of(), BIGINT) : null;
          case 1 -> resolveUnary(function, argumentTypes.getFirst());
          case 2 -> resolveBinary(function, argumentTypes.getFirst(), argumentTypes.getLast());
          default -> null;
        };
    if (signature == null) {
      throw Signature.createUndefinedError(name, argumentTypes);
    }
    return signature;
  }

  /**
   * Splits {@code call} into a partial and a final step. Returns empty for a DISTINCT call and for
   * functions that need all rows of a group at once.
   */
  public static Optional<Decomposition> decompose(AggregateCall call, ColumnAllocator allocator) {
    return call.distinct() || needsAllRows(call.function())
        ? Optional.empty()
        : Optional.of(new Decomposer(call, allocator).decompose());
  }

  static boolean needsAllRows(SetFunction function) {
    return isOrderedSet(function) || function == AggregateKind.STRING_AGG;
  }

  static @Nullable DataType findSumType(DataType type) {
    return switch (type.kind()) {
      case SMALLINT, INTEGER -> BIGINT;
      case BIGINT, DECIMAL -> DataType.decimal(DataType.MAX_PRECISION, type.scale());
      case NUMERIC, REAL, DOUBLE, INTERVAL -> type;
      default -> null;
    };
  }

  private static @Nullable Signature resolveUnary(AggregateKind function, DataType givenType) {
    if (givenType.equals(DataType.TIME)
        && (function == AggregateKind.SUM || function == AggregateKind.AVG)) {
      return resolveUnary(function, INTERVAL);
    }
    DataType type = Signature.resolveUnknown(givenType);
    DataType resultType =
        switch (function) {
          case COUNT -> BIGINT;
          case SUM -> findSumType(type);
          case AVG -> type.equals(INTERVAL) ? INTERVAL : findStatisticType(type);
          case MIN, MAX -> type.equals(BOOLEAN) ? null : type.kind() == Kind.VARCHAR ? TEXT : type;
          case ANY_VALUE, MODE -> type;
          case BOOL_AND, BOOL_OR -> {
            type = BOOLEAN;
            yield givenType.equals(BOOLEAN) || isUnknown(givenType) ? BOOLEAN : null;
          }
          default ->
              function.getFamily() == Family.VARIANCE
                  ? findStatisticType(isUnknown(givenType) ? DOUBLE : type)
                  : null;
        };
    if (resultType == null) {
      return null;
    }
    return new Signature(function, List.of(resultType.equals(DOUBLE) ? DOUBLE : type), resultType);
  }

  private static @Nullable Signature resolveBinary(
      AggregateKind function, DataType first, DataType second) {
    if (function == AggregateKind.STRING_AGG) {
      boolean areStrings =
          Signature.resolveUnknown(first).isString() && Signature.resolveUnknown(second).isString();
      return areStrings ? new Signature(function, List.of(TEXT, TEXT), TEXT) : null;
    }
    if (!isCastableToDouble(first)) {
      return null;
    }
    if (function == AggregateKind.PERCENTILE_CONT && second.equals(DataType.TIME)) {
      return resolveBinary(function, first, INTERVAL);
    }
    if (function == AggregateKind.PERCENTILE_DISC
        || (function == AggregateKind.PERCENTILE_CONT && second.equals(INTERVAL))) {
      DataType type = Signature.resolveUnknown(second);
      return new Signature(function, List.of(DOUBLE, type), type);
    }
    if (isCastableToDouble(second)
        && (function == AggregateKind.PERCENTILE_CONT
            || function.getFamily() == Family.REGRESSION)) {
      return new Signature(
          function,
          List.of(DOUBLE, DOUBLE),
          function == AggregateKind.REGR_COUNT ? BIGINT : DOUBLE);
    }
    return null;
  }

  private static @Nullable DataType findStatisticType(DataType type) {
    return switch (type.kind()) {
      case SMALLINT, INTEGER, BIGINT, DECIMAL, NUMERIC -> NUMERIC;
      case REAL, DOUBLE -> DOUBLE;
      default -> null;
    };
  }

  private static boolean isCastableToDouble(DataType type) {
    return isUnknown(type) || findStatisticType(type) != null;
  }

  private static boolean isUnknown(DataType type) {
    return type.kind() == Kind.UNKNOWN;
  }

  private static Map<String, AggregateKind> indexKinds() {
    Map<String, AggregateKind> kinds =
        new HashMap<>(
            Map.of(
                "every",
                AggregateKind.BOOL_AND,
                "stddev",
                AggregateKind.STDDEV_SAMP,
                "variance",
                AggregateKind.VAR_SAMP));
    Stream.of(AggregateKind.values()).forEach(kind -> kinds.put(kind.toString(), kind));
    return Map.copyOf(kinds);
  }
}
