package dev.trivet.expression.function;

import static dev.trivet.columnar.DataType.BIGINT;
import static dev.trivet.columnar.DataType.INTEGER;
import static dev.trivet.columnar.DataType.SMALLINT;
import static dev.trivet.columnar.DataType.TEXT;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.DataType.Kind;
import dev.trivet.expression.value.LongOperator;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.function.LongBinaryOperator;

/** Functions and bitwise operators on integers. */
final class IntegerFunctions {
  private IntegerFunctions() {}

  static void register(FunctionRegistry registry) {
    Map<String, LongBinaryOperator> operators =
        Map.of(
            "mod",
            LongOperator.REMAINDER::apply,
            "&",
            (left, right) -> left & right,
            "|",
            (left, right) -> left | right,
            "#",
            (left, right) -> left ^ right,
            "gcd",
            IntegerFunctions::computeGcd,
            "lcm",
            IntegerFunctions::computeLcm);
    for (DataType type : List.of(SMALLINT, INTEGER, BIGINT)) {
      operators.forEach(
          (name, operator) ->
              registry
                  .define(name, type, type, type)
                  .computeLong(row -> operator.applyAsLong(row.getLong(0), row.getLong(1))));
      registry.define("abs @", type, type).computeLong(row -> Math.absExact(row.getLong(0)));
      registry.define("~", type, type).computeLong(row -> ~row.getLong(0));
      registry
          .define("<<", type, type, INTEGER)
          .computeLong(row -> shiftLeft(type, row.getLong(0), row.getInt(1)));
      registry
          .define(">>", type, type, INTEGER)
          .computeLong(
              row ->
                  type.kind() == Kind.BIGINT
                      ? row.getLong(0) >> row.getInt(1)
                      : row.getInt(0) >> row.getInt(1));
    }
    registry
        .define("to_hex", TEXT, INTEGER)
        .computeObject(row -> Integer.toHexString(row.getInt(0)));
    registry.define("to_hex", TEXT, BIGINT).computeObject(row -> Long.toHexString(row.getLong(0)));
  }

  /** Discards the bits that leave the type, as C does. */
  private static long shiftLeft(DataType type, long value, int distance) {
    int narrow = (int) value << distance;
    return switch (type.kind()) {
      case SMALLINT -> (short) narrow;
      case INTEGER -> narrow;
      default -> value << distance;
    };
  }

  private static long computeGcd(long left, long right) {
    return BigInteger.valueOf(left).gcd(BigInteger.valueOf(right)).longValueExact();
  }

  private static long computeLcm(long left, long right) {
    return left == 0 || right == 0
        ? 0
        : Math.absExact(Math.multiplyExact(left / computeGcd(left, right), right));
  }
}
