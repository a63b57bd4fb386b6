package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;

/** Fetches the only build row of each probe row, for one thread. */
interface WordFinder {
  /** If several rows of {@code table} have a code, the finder returns any of them. */
  static WordFinder create(BuildTable table) {
    return switch (table) {
      case CellTable cells -> cells.createFinder();
      case JoinTable rows ->
          new DirectoryWordFinder(rows.getSpec(), new RowFinder(rows)::findWords);
    };
  }

  /**
   * Returns each word of the rows, in arrays that are valid until the next call. Word 0 has {@link
   * JoinSpec#getMatchBit} set if the row has a match. Otherwise the payload is arbitrary, but
   * within its domains.
   */
  long[][] findWords(Batch batch);
}
