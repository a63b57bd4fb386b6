package dev.trivet.plan;

/** Which rows a join emits. The left input probes and the right input builds. */
public enum JoinType {
  INNER,
  LEFT,
  RIGHT,
  FULL,
  /** Each left row that has a match, once. */
  SEMI,
  /** Each left row that has no match. */
  ANTI,
  /** Each right row that has a match, once. */
  RIGHT_SEMI,
  /** Each right row that has no match. */
  RIGHT_ANTI,
  /** Each left row once, with a non-NULL BOOLEAN mark that says whether it has a match. */
  MARK,
  /** Like LEFT, but a left row with two matches is a cardinality violation. */
  SINGLE;

  /** Returns whether a left row without a match is emitted. */
  public boolean keepsUnmatchedLeft() {
    return this == LEFT || this == FULL || this == ANTI || this == MARK || this == SINGLE;
  }

  /** Returns whether a left row's output depends only on whether it has a match. */
  public boolean testsExistence() {
    return this == SEMI || this == ANTI || this == MARK;
  }

  /** Returns whether a right row without a match is emitted. */
  public boolean keepsUnmatchedRight() {
    return this == RIGHT || this == FULL || this == RIGHT_ANTI;
  }

  /** Returns whether the output depends on which right rows matched, which forbids replication. */
  public boolean tracksRightMatches() {
    return keepsUnmatchedRight() || this == RIGHT_SEMI;
  }
}
