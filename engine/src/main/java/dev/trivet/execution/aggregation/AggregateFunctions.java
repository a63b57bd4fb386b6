package dev.trivet.execution.aggregation;

import static dev.trivet.columnar.DataType.BIGINT;
import static dev.trivet.columnar.DataType.BOOLEAN;
import static dev.trivet.columnar.DataType.DOUBLE;
import static dev.trivet.columnar.DataType.INTERVAL;
import static dev.trivet.columnar.DataType.NUMERIC;
import static dev.trivet.columnar.DataType.TEXT;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.DataType.Kind;
import dev.trivet.expression.value.Errors;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.ColumnAllocator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The aggregate functions, with PostgreSQL's argument and result types.
 *
 * <p>The arguments of an ordered-set aggregate are its direct arguments and then the {@code WITHIN
 * GROUP} column, which is also the call's one sort key: {@code percentile_cont(fraction, value)},
 * {@code percentile_disc(fraction, value)} and {@code mode(value)}.
 *
 * <p>{@code array_agg} concatenates arrays. The binder passes {@code ARRAY[value]}, which is never
 * NULL, so that it skips NULL arguments as every other aggregate does.
 *
 * <p>The output column of an exact {@code sum} may have any exact type of the argument's scale. A
 * sum that does not fit it is an error.
 */
public final class AggregateFunctions {
  /** The sum of wider values can exceed 38 digits, even over fewer than 10^14 rows. */
  public static final int MAX_SUMMED_PRECISION = 24;

  static final Set<String> VARIANCES = Set.of("var_pop", "var_samp", "stddev_pop", "stddev_samp");
  static final Set<String> REGRESSIONS =
      Set.of(
          "corr",
          "covar_pop",
          "covar_samp",
          "regr_avgx",
          "regr_avgy",
          "regr_count",
          "regr_intercept",
          "regr_r2",
          "regr_slope",
          "regr_sxx",
          "regr_sxy",
          "regr_syy");
  private static final Set<String> ORDERED_SETS =
      Set.of("percentile_cont", "percentile_disc", "mode");
  private static final Set<String> GENERAL =
      Set.of(
          "count",
          "approx_count_distinct",
          "sum",
          "avg",
          "min",
          "max",
          "any_value",
          "bool_and",
          "bool_or",
          "array_agg",
          "string_agg");
  private static final Map<String, String> ALIASES =
      Map.of("every", "bool_and", "stddev", "stddev_samp", "variance", "var_samp");

  public static final Set<String> NAMES =
      Stream.of(GENERAL, ALIASES.keySet(), VARIANCES, REGRESSIONS, ORDERED_SETS)
          .flatMap(Set::stream)
          .collect(Collectors.toUnmodifiableSet());

  private AggregateFunctions() {}

  public static boolean isAggregate(String name) {
    return NAMES.contains(name);
  }

  /** Returns whether {@code name} requires {@code WITHIN GROUP}. */
  public static boolean isOrderedSet(String name) {
    return ORDERED_SETS.contains(name);
  }

  /**
   * Returns the signature that a call matches. {@code count(*)} has no arguments.
   *
   * @throws dev.trivet.columnar.TrivetException with UNDEFINED_FUNCTION if there is none
   */
  public static Signature resolve(String name, List<DataType> argumentTypes) {
    String function = ALIASES.getOrDefault(name, name);
    Signature signature =
        switch (argumentTypes.size()) {
          case 0 -> function.equals("count") ? new Signature(function, List.of(), BIGINT) : null;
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

  public static boolean needsAllRows(String function) {
    return isOrderedSet(function) || isConcatenation(function);
  }

  /** Returns whether {@code function} joins the bytes of its values in the order of their rows. */
  public static boolean isConcatenation(String function) {
    return function.equals("string_agg") || function.equals("array_agg");
  }

  static @Nullable DataType findSumType(DataType type) {
    return switch (type.kind()) {
      case SMALLINT, INTEGER -> BIGINT;
      case BIGINT, DECIMAL -> DataType.decimal(DataType.MAX_PRECISION, type.scale());
      case NUMERIC, REAL, DOUBLE, INTERVAL -> type;
      default -> null;
    };
  }

  private static @Nullable Signature resolveUnary(String function, DataType givenType) {
    if (givenType.equals(DataType.TIME) && (function.equals("sum") || function.equals("avg"))) {
      return resolveUnary(function, INTERVAL);
    }
    DataType type = Signature.resolveUnknown(givenType);
    DataType resultType =
        switch (function) {
          case "count", "approx_count_distinct" -> BIGINT;
          case "sum" -> findSumType(type);
          case "avg" -> type.equals(INTERVAL) ? INTERVAL : findStatisticType(type);
          case "min", "max" ->
              switch (type.kind()) {
                case BOOLEAN, UUID -> null;
                case VARCHAR -> TEXT;
                default -> type;
              };
          case "any_value", "mode" -> type;
          case "array_agg" -> type.isArray() ? type : null;
          case "bool_and", "bool_or" -> {
            type = BOOLEAN;
            yield givenType.equals(BOOLEAN) || isUnknown(givenType) ? BOOLEAN : null;
          }
          default ->
              VARIANCES.contains(function)
                  ? findStatisticType(isUnknown(givenType) ? DOUBLE : type)
                  : null;
        };
    if (resultType == null) {
      return null;
    }
    return new Signature(function, List.of(resultType.equals(DOUBLE) ? DOUBLE : type), resultType);
  }

  private static @Nullable Signature resolveBinary(
      String function, DataType first, DataType second) {
    if (function.equals("string_agg")) {
      boolean areStrings =
          Signature.resolveUnknown(first).isString() && Signature.resolveUnknown(second).isString();
      return areStrings ? new Signature(function, List.of(TEXT, TEXT), TEXT) : null;
    }
    if (first.isArray() && function.startsWith("percentile_")) {
      throw Errors.createUnsupported(function + " with an array of fractions");
    }
    if (!isCastableToDouble(first)) {
      return null;
    }
    if (function.equals("percentile_cont") && second.equals(DataType.TIME)) {
      return resolveBinary(function, first, INTERVAL);
    }
    if (function.equals("percentile_disc")
        || (function.equals("percentile_cont") && second.equals(INTERVAL))) {
      DataType type = Signature.resolveUnknown(second);
      return new Signature(function, List.of(DOUBLE, type), type);
    }
    if (isCastableToDouble(second)
        && (function.equals("percentile_cont") || REGRESSIONS.contains(function))) {
      return new Signature(
          function, List.of(DOUBLE, DOUBLE), function.equals("regr_count") ? BIGINT : DOUBLE);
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
}
