package dev.trivet.expression.value;

import org.jspecify.annotations.Nullable;

/** The operators on unscaled values, from which exact arithmetic and rescaling casts are built. */
public enum LongOperator {
  ADD,
  SUBTRACT,
  MULTIPLY,
  DIVIDE,
  REMAINDER,
  /** Division by a positive divisor that rounds halves away from zero. */
  DIVIDE_ROUNDED,
  DIVIDE_FLOOR;

  /** Returns the operator with this SQL symbol, or null. */
  public static @Nullable LongOperator find(String symbol) {
    return switch (symbol) {
      case "+" -> ADD;
      case "-" -> SUBTRACT;
      case "*" -> MULTIPLY;
      case "/" -> DIVIDE;
      case "%" -> REMAINDER;
      default -> null;
    };
  }

  /** Returns whether this is addition, subtraction or multiplication. */
  public boolean isRingOperator() {
    return this == ADD || this == SUBTRACT || this == MULTIPLY;
  }

  /** Returns whether the exact result does not fit a long. */
  public boolean overflows(long left, long right) {
    return switch (this) {
      case ADD -> ((left ^ (left + right)) & (right ^ (left + right))) < 0;
      case SUBTRACT -> ((left ^ right) & (left ^ (left - right))) < 0;
      case MULTIPLY -> Math.multiplyHigh(left, right) != ((left * right) >> 63);
      case DIVIDE -> left == Long.MIN_VALUE && right == -1;
      case REMAINDER, DIVIDE_ROUNDED, DIVIDE_FLOOR -> false;
    };
  }

  /** Returns the result, which wraps if it {@link #overflows}. */
  public long apply(long left, long right) {
    return switch (this) {
      case ADD -> left + right;
      case SUBTRACT -> left - right;
      case MULTIPLY -> left * right;
      case DIVIDE -> left / checkDivisor(right);
      case REMAINDER -> left % checkDivisor(right);
      case DIVIDE_ROUNDED -> left / right + left % right * 2 / right;
      case DIVIDE_FLOOR -> Math.floorDiv(left, right);
    };
  }

  private static long checkDivisor(long divisor) {
    if (divisor == 0) {
      throw Errors.createDivisionByZero();
    }
    return divisor;
  }
}
