package dev.trivet.execution.remote;

import dev.trivet.columnar.Batch;

/**
 * One lane's view of a limited sort's threshold. A row's score is an upper bound, and higher scores
 * sort first. Each batch has the columns of {@link #getColumnIndexes}.
 */
public interface ScoreFilter {
  /** The index of a row in its batch, and its score. */
  record ScoredRow(int index, long score) {}

  /** Returns the indexes of the probe columns from which a score is computed. */
  int[] getColumnIndexes();

  /** Returns false while {@link #select} would pass every row. */
  boolean hasThreshold();

  /** Writes a superset of the rows that reach the threshold, and returns their count. */
  int select(Batch columns, int[] selection);

  /** Returns the row with the highest non-NULL score, or row 0 with the lowest possible score. */
  ScoredRow findBestRow(Batch columns);
}
