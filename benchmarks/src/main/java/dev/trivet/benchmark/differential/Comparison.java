package dev.trivet.benchmark.differential;

/** How Trivet's result of a statement relates to PostgreSQL's. */
record Comparison(Kind kind, String detail, StatementResult expected, StatementResult actual) {
  /** The kinds from {@link #WRONG_VALUE} on are failures. */
  enum Kind {
    EQUAL,
    EQUAL_ERROR,
    /** PostgreSQL exceeded its timeout or a limit, or does not implement the statement. */
    SKIPPED,
    /** Trivet answered with 0A000, or with the SQLSTATE of a documented limit. */
    REFUSED,
    /** PostgreSQL cannot choose an overload, or chooses one for a type that Trivet lacks. */
    AMBIGUOUS_IN_POSTGRESQL,
    /**
     * Only one database evaluated an operand that fails in both, or each found another error first.
     */
    EVALUATION_ORDER,
    WRONG_VALUE,
    WRONG_TYPE,
    WRONG_TYPE_MODIFIER,
    MISSING_ERROR,
    UNEXPECTED_ERROR,
    WRONG_SQLSTATE,
    /** Trivet answered with XX000, whatever PostgreSQL did. */
    INTERNAL_ERROR,
    /** The result cache did not answer a repeated query. */
    MISSING_CACHE_HIT;

    boolean isFailure() {
      return compareTo(WRONG_VALUE) >= 0;
    }
  }

  boolean isEqual() {
    return kind == Kind.EQUAL || kind == Kind.EQUAL_ERROR;
  }

  Comparison withKind(Kind newKind) {
    return new Comparison(newKind, detail, expected, actual);
  }

  /** Returns what shrinking must preserve. */
  String getSignature() {
    return (kind + " " + expected.sqlState() + " " + actual.sqlState()).strip();
  }
}
