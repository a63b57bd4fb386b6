package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;
import dev.trivet.execution.OperatorContext;
import dev.trivet.expression.kernel.Selections;
import java.util.Arrays;
import java.util.function.IntPredicate;

/** Lists each pair of rows with equal codes that is a candidate of some index of a table, once. */
final class IndexProber {
  /**
   * Where pairs are listed.
   *
   * @param matches negative for each probe row for which {@code consumer} has found no match yet
   * @param consumer gets the count of listed pairs, and returns whether it needs more
   */
  record Output(int[] probeRows, int[] buildRows, int[] matches, IntPredicate consumer) {}

  private final JoinTable table;
  private final OperatorContext context;
  private final IndexCursor[] cursors;
  private final boolean needsOneMatch;
  private final boolean hasKeys;
  private int[] pendingRows = new int[0];
  private boolean needsPairs;

  IndexProber(JoinSpec spec, JoinTable table, OperatorContext context) {
    this.table = table;
    this.context = context;
    needsOneMatch = spec.needsOneMatch();
    hasKeys = !spec.join.keys().isEmpty();
    cursors = new IndexCursor[table.indexes.size()];
    Arrays.setAll(
        cursors,
        i ->
            new IndexCursor(
                table.indexes.get(i),
                new IndexPointEncoder(
                    spec.join.indexes().get(i), /* isProbe= */ true, spec.probeColumns)));
  }

  /** Passes the pairs of {@code batch} to {@code output}. */
  void listPairs(Batch batch, long[] codes, Output output) {
    needsPairs = true;
    if (pendingRows.length < batch.rowCount()) {
      pendingRows = new int[output.matches.length];
    }
    for (int index = 0; index < cursors.length && needsPairs; index++) {
      cursors[index].openBatch(batch, codes);
      int pendingCount = batch.rowCount();
      Selections.selectAll(pendingRows, pendingCount);
      // Doubling tests at most twice the candidates that precede a row's first match.
      for (long limit = needsOneMatch ? 1 : Integer.MAX_VALUE;
          pendingCount > 0 && needsPairs;
          limit *= 2) {
        pendingCount = listCandidates(index, pendingCount, limit, codes, output);
      }
    }
  }

  /** Lists up to {@code limit} candidates of each pending row, and returns how many rows remain. */
  private int listCandidates(int index, int pendingCount, long limit, long[] codes, Output output) {
    int[] probeRows = output.probeRows;
    int[] buildRows = output.buildRows;
    IndexCursor cursor = cursors[index];
    int capacity = context.getBatchRowCount();
    int remainingCount = 0;
    int pairCount = 0;
    for (int i = 0; i < pendingCount; i++) {
      int row = pendingRows[i];
      if (needsOneMatch && output.matches[row] >= 0) {
        continue;
      }
      int listedCount = 0;
      for (int buildRow;
          listedCount < limit && (buildRow = cursor.findNextCandidate(row)) >= 0;
          listedCount++) {
        probeRows[pairCount] = row;
        buildRows[pairCount++] = buildRow;
        if (pairCount == capacity) {
          emitPairs(index, pairCount, codes, output);
          pairCount = 0;
          if (!needsPairs) {
            return 0;
          }
        }
      }
      if (listedCount == limit) {
        pendingRows[remainingCount++] = row;
      }
    }
    emitPairs(index, pairCount, codes, output);
    return remainingCount;
  }

  private void emitPairs(int index, int pairCount, long[] codes, Output output) {
    context.checkpoint();
    needsPairs =
        output.consumer.test(
            hasKeys || index > 0 ? retainNewPairs(index, pairCount, codes, output) : pairCount);
  }

  /** Drops the pairs whose codes differ, and those of the indexes before {@code index}. */
  private int retainNewPairs(int index, int pairCount, long[] codes, Output output) {
    int[] probeRows = output.probeRows;
    int[] buildRows = output.buildRows;
    int count = 0;
    for (int i = 0; i < pairCount; i++) {
      int probeRow = probeRows[i];
      int buildRow = buildRows[i];
      boolean isRetained = !hasKeys || table.getCode(buildRow) == codes[probeRow];
      for (int earlier = 0; earlier < index && isRetained; earlier++) {
        isRetained = !cursors[earlier].isCandidate(probeRow, buildRow);
      }
      probeRows[count] = probeRow;
      buildRows[count] = buildRow;
      count += isRetained ? 1 : 0;
    }
    return count;
  }
}
