package dev.trivet.expression.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.DataType.Kind;
import dev.trivet.columnar.Interval;
import dev.trivet.columnar.LongVectorBuilder;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.expression.value.Errors;
import dev.trivet.expression.value.NumericMath;
import dev.trivet.expression.value.TypeRanges;
import dev.trivet.expression.value.WideDecimals;
import java.math.BigDecimal;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Computes one row of a scalar function.
 *
 * @param strict whether a NULL argument gives NULL without running {@code body}
 */
public record Implementation(boolean strict, Body body) {
  /** Appends the result, of type {@code type}, for the current row of {@code arguments}. */
  public interface Body {
    void append(Arguments arguments, DataType type, VectorBuilder output);
  }

  /** Returns a String, BigDecimal, Interval, Long or Double, or null for NULL. */
  public interface ObjectFunction {
    @Nullable Object apply(Arguments arguments);
  }

  /** Wraps a function whose result is a physical long, and checks the result type's range. */
  public static Implementation ofLong(ToLongFunction<Arguments> function) {
    return new Implementation(
        true, (row, type, output) -> appendLong(function.applyAsLong(row), type, output));
  }

  public static Implementation ofDouble(ToDoubleFunction<Arguments> function) {
    return new Implementation(
        true, (row, type, output) -> appendDouble(function.applyAsDouble(row), type, output));
  }

  public static Implementation ofObject(ObjectFunction function) {
    return new Implementation(
        true,
        (row, type, output) -> {
          Object result = function.apply(row);
          switch (result) {
            case null -> output.appendNull();
            case String text -> ((BytesVectorBuilder) output).append(text.getBytes(UTF_8));
            case BigDecimal number -> NumericMath.append(type, number, output);
            case Interval interval -> ((BytesVectorBuilder) output).append(interval.encode());
            case Long value -> appendLong(value, type, output);
            case Double value -> appendDouble(value, type, output);
            default -> throw new IllegalStateException("unexpected result " + result.getClass());
          }
        });
  }

  private static void appendLong(long value, DataType type, VectorBuilder output) {
    WideDecimals.append(TypeRanges.check(type, value), output);
  }

  private static void appendDouble(double value, DataType type, VectorBuilder output) {
    double rounded = type.kind() == Kind.REAL ? (float) value : value;
    if (Double.isInfinite(rounded) && Double.isFinite(value)) {
      throw Errors.createOutOfRange(type);
    }
    if (rounded == 0 && value != 0) {
      throw Errors.createUnderflow();
    }
    ((LongVectorBuilder) output).append(Double.doubleToLongBits(rounded));
  }
}
