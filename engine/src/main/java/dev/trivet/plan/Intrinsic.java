package dev.trivet.plan;

import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** The scalar functions and operators that a planner or a kernel recognizes or creates. */
public enum Intrinsic implements ScalarFunction {
  EQUAL("="),
  NOT_EQUAL("<>"),
  LESS("<"),
  LESS_OR_EQUAL("<="),
  GREATER(">"),
  GREATER_OR_EQUAL(">="),
  ADD("+"),
  SUBTRACT("-"),
  MULTIPLY("*"),
  DIVIDE("/"),
  REMAINDER("%"),
  EXPONENTIATE("^"),
  CONCATENATE("||"),
  IS_NOT_DISTINCT_FROM,
  IS_NULL,
  NOT,
  LIKE,
  ILIKE,
  GREATEST,
  LEAST,
  ABS,
  ROUND,
  TRUNC,
  CEIL,
  CEILING,
  FLOOR,
  SCALE,
  LN,
  LOG,
  LOG10,
  EXP,
  SQRT,
  POWER,
  POW,
  LENGTH,
  CHAR_LENGTH,
  CHARACTER_LENGTH,
  LOWER,
  UPPER,
  EXTRACT,
  DATE_PART,
  DATE_TRUNC,
  TO_CHAR,
  TO_DATE,
  TO_NUMBER,
  TO_TIMESTAMP,
  CONCAT,
  CONCAT_WS,
  FORMAT,
  QUOTE_LITERAL,
  RANDOM,
  CLOCK_TIMESTAMP,
  /** Reads a long of any type as a BIGINT. Only the optimizer creates calls of it. */
  PHYSICAL_VALUE,
  INVALID_CONSTANT,
  RAISES_ERROR,
  /**
   * The last step of {@code percentile_cont}, on two values and a weight. For the optimizer too.
   */
  INTERPOLATE,
  DECIMAL_HIGH_WORD,
  DECIMAL_LOW_WORD,
  DECIMAL_FROM_WORDS,
  RESTRICT_INTERVAL;

  static final Map<String, Intrinsic> BY_NAME =
      Arrays.stream(values())
          .collect(Collectors.toUnmodifiableMap(Intrinsic::toString, intrinsic -> intrinsic));

  private final String sqlName;

  Intrinsic() {
    sqlName = name().toLowerCase(Locale.ROOT);
  }

  Intrinsic(String symbol) {
    sqlName = symbol;
  }

  @Override
  public String toString() {
    return sqlName;
  }
}
