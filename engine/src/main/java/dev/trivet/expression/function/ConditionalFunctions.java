package dev.trivet.expression.function;

import static dev.trivet.columnar.DataType.BOOLEAN;
import static dev.trivet.columnar.DataType.INTEGER;
import static dev.trivet.columnar.DataType.UNKNOWN;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Keys;
import dev.trivet.columnar.Vector;
import dev.trivet.expression.value.Comparison;
import java.util.Map;
import java.util.stream.IntStream;

/** Boolean operators, and the functions that accept NULL arguments of any type. */
final class ConditionalFunctions {
  private static final Overload.Trait INFALLIBLE = Overload.Trait.INFALLIBLE;
  private static final Overload.Trait VARIADIC = Overload.Trait.VARIADIC;

  private ConditionalFunctions() {}

  static void register(FunctionRegistry registry) {
    registry
        .define("not", BOOLEAN, BOOLEAN)
        .withTraits(INFALLIBLE)
        .computeLong(row -> 1 - row.getLong(0));
    registry
        .define("is_null", BOOLEAN, UNKNOWN)
        .withTraits(INFALLIBLE)
        .acceptNulls()
        .computeBoolean(row -> row.isNull(0));
    registry
        .define("num_nulls", INTEGER, UNKNOWN)
        .withTraits(INFALLIBLE, VARIADIC)
        .acceptNulls()
        .computeLong(ConditionalFunctions::countNulls);
    registry
        .define("num_nonnulls", INTEGER, UNKNOWN)
        .withTraits(INFALLIBLE, VARIADIC)
        .acceptNulls()
        .computeLong(row -> row.getCount() - countNulls(row));
    Map.of("greatest", Comparison.GREATER, "least", Comparison.LESS)
        .forEach(
            (name, comparison) ->
                registry
                    .define(name, UNKNOWN, UNKNOWN)
                    .withTraits(INFALLIBLE, VARIADIC)
                    .acceptNulls()
                    .withResultType(arguments -> arguments.getFirst().type())
                    .computeRow(
                        (row, type, output) ->
                            output.appendRow(findExtreme(row, type, comparison), row.getRow())));
  }

  private static long countNulls(Arguments row) {
    return IntStream.range(0, row.getCount()).filter(row::isNull).count();
  }

  /** Returns the argument that wins {@code comparison}. NULL wins only if all are NULL. */
  private static Vector findExtreme(Arguments arguments, DataType type, Comparison comparison) {
    int row = arguments.getRow();
    Vector best = arguments.getVector(0);
    for (int index = 1; index < arguments.getCount(); index++) {
      Vector candidate = arguments.getVector(index);
      if (best.isNull(row)
          || (!candidate.isNull(row)
              && comparison.accepts(Keys.compare(type, candidate, row, best, row)))) {
        best = candidate;
      }
    }
    return best;
  }
}
