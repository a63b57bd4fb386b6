package dev.trivet.benchmark.differential;

/** The result of running one {@link TestCase} on both databases. */
record Outcome(Verdict verdict, String detail) {
  /** The kinds of outcome. */
  enum Verdict {
    EQUAL_ROWS,
    EQUAL_EMPTY,
    /** The reference refused the query, or its answer is too large or too slow. */
    SKIPPED,
    /** Trivet refused the query with SQLSTATE 0A000. */
    UNSUPPORTED,
    WRONG_ANSWER,
    /** Any other error, including a timeout. */
    ERROR;

    boolean isFailure() {
      return this == WRONG_ANSWER || this == ERROR;
    }

    boolean isEqual() {
      return this == EQUAL_ROWS || this == EQUAL_EMPTY;
    }
  }

  /** Returns whether {@code other} shows the same fault, as far as the messages tell. */
  boolean resembles(Outcome other) {
    return verdict == other.verdict
        && (verdict == Verdict.WRONG_ANSWER || getMessagePrefix().equals(other.getMessagePrefix()));
  }

  private String getMessagePrefix() {
    String letters = detail.replaceAll("[^A-Za-z]", "");
    return letters.substring(0, Math.min(letters.length(), 40));
  }
}
