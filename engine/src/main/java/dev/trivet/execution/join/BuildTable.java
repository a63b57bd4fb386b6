package dev.trivet.execution.join;

/** The immutable, resident rows of a join's build side. */
sealed interface BuildTable permits CellTable, JoinTable {
  JoinSpec getSpec();

  long getRetainedBytes();

  /** Returns whether no two rows that can match have the same code; may be a false negative. */
  boolean hasUniqueCodes();
}
