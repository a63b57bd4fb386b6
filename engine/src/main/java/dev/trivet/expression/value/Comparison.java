package dev.trivet.expression.value;

import org.jspecify.annotations.Nullable;

/** The comparison operators. */
public enum Comparison {
  EQUAL("=", 0b010),
  NOT_EQUAL("<>", 0b101),
  LESS("<", 0b001),
  LESS_OR_EQUAL("<=", 0b011),
  GREATER(">", 0b100),
  GREATER_OR_EQUAL(">=", 0b110);

  private final String symbol;

  /** Bits 0, 1 and 2 tell whether the operator accepts less, equal and greater. */
  private final int acceptedOrders;

  Comparison(String symbol, int acceptedOrders) {
    this.symbol = symbol;
    this.acceptedOrders = acceptedOrders;
  }

  /** Returns the operator with this SQL symbol, or null. */
  public static @Nullable Comparison find(String symbol) {
    for (Comparison comparison : values()) {
      if (comparison.symbol.equals(symbol)) {
        return comparison;
      }
    }
    return null;
  }

  public String getSymbol() {
    return symbol;
  }

  /** Tests the result of a three-way comparison. */
  public boolean accepts(int order) {
    return ((acceptedOrders >> (Integer.signum(order) + 1)) & 1) != 0;
  }

  public Comparison negate() {
    return switch (this) {
      case EQUAL -> NOT_EQUAL;
      case NOT_EQUAL -> EQUAL;
      case LESS -> GREATER_OR_EQUAL;
      case LESS_OR_EQUAL -> GREATER;
      case GREATER -> LESS_OR_EQUAL;
      case GREATER_OR_EQUAL -> LESS;
    };
  }

  /** Returns the operator that gives the same result with swapped operands. */
  public Comparison commute() {
    return switch (this) {
      case EQUAL, NOT_EQUAL -> this;
      case LESS -> GREATER;
      case LESS_OR_EQUAL -> GREATER_OR_EQUAL;
      case GREATER -> LESS;
      case GREATER_OR_EQUAL -> LESS_OR_EQUAL;
    };
  }
}
