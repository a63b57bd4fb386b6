package dev.trivet.optimizer.search;

import dev.trivet.optimizer.estimate.RowSize;
import dev.trivet.plan.Column;
import java.util.BitSet;
import java.util.List;

/** A set of a join graph's inputs, the columns that its join carries, and its candidates. */
record JoinSet(long mask, List<Column> columns, BitSet columnIds, RowSize size, Frontier frontier) {
  boolean isSingleInput() {
    return Long.bitCount(mask) == 1;
  }

  JoinSet withFrontier(Frontier newFrontier) {
    return new JoinSet(mask, columns, columnIds, size, newFrontier);
  }
}
