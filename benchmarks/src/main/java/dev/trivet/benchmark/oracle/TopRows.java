package dev.trivet.benchmark.oracle;

import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;

/** Keeps the rows that come first in lexicographic order. */
final class TopRows {
  private final int limit;

  /** Its head is the last row. */
  private final PriorityQueue<long[]> rows =
      new PriorityQueue<>((left, right) -> Arrays.compare(right, left));

  TopRows(int limit) {
    this.limit = limit;
  }

  int getLimit() {
    return limit;
  }

  /** Returns false if no row that begins with {@code firstValue} would be kept. */
  boolean mayKeep(long firstValue) {
    return rows.size() < limit || firstValue <= rows.element()[0];
  }

  void addRow(long... row) {
    rows.add(row);
    if (rows.size() > limit) {
      rows.remove();
    }
  }

  List<long[]> listRows() {
    return rows.stream().sorted(Arrays::compare).toList();
  }
}
