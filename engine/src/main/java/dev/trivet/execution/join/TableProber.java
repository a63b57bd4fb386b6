package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.execution.OperatorContext;
import dev.trivet.plan.JoinType;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Joins probe batches with one {@link JoinTable}, by the rules of the join type. */
final class TableProber {
  private final JoinType type;
  private final JoinTable table;
  private final OperatorContext context;
  private final BatchSink downstream;
  private final PairProjector.Output output;
  private final @Nullable PairFilter filter;
  private final @Nullable KeyComparator comparator;

  /** Whether equal codes prove a match. */
  private final boolean trustsCodes;

  private final PairProjector projector;
  private final boolean emitsPairs;
  private final boolean needsOneMatch;
  private final boolean[] buildMatches;

  /** Whether a probe row with an equal code gives exactly one output row, and nothing else. */
  private final boolean isLookup;

  private final RowFinder finder;
  private int[] starts = new int[0];
  private int[] ends = new int[0];
  private int[] probeRows = new int[0];
  private int[] buildRows = new int[0];

  /** For each probe row, some matching build row, or -1. */
  private int[] matches = new int[0];

  /** The probers of one input share {@code buildMatches}, in which they only ever set flags. */
  TableProber(
      JoinSpec spec,
      JoinTable table,
      boolean[] buildMatches,
      OperatorContext context,
      BatchSink downstream) {
    this.type = spec.join.type();
    this.table = table;
    this.context = context;
    this.downstream = downstream;
    output = (pairs, _) -> downstream.accept(pairs);
    finder = new RowFinder(table);
    filter = PairFilter.create(spec, table);
    comparator = spec.stringKeys.isEmpty() ? null : new KeyComparator(spec, table);
    trustsCodes = comparator == null && filter == null;
    projector = new PairProjector(spec, table, spec.join.outputs());
    needsOneMatch = type == JoinType.SEMI || type == JoinType.ANTI || type == JoinType.MARK;
    emitsPairs = !needsOneMatch && type != JoinType.RIGHT_SEMI && type != JoinType.RIGHT_ANTI;
    this.buildMatches = buildMatches;
    isLookup =
        emitsPairs && trustsCodes && table.summary.hasUniqueCodes() && !type.tracksRightMatches();
  }

  static boolean[] createBuildMatches(JoinSpec spec, JoinTable table) {
    return new boolean[spec.join.type().tracksRightMatches() ? table.summary.rowCount() : 0];
  }

  /** Joins a batch whose rows can match only this table. */
  void probe(Batch batch, long[] codes) {
    int rowCount = batch.rowCount();
    findRanges(codes, rowCount);
    if (isLookup && countMatchingRows(rowCount) == rowCount) {
      projector.project(batch, null, starts, rowCount, /* mayBeMissing= */ false, output);
      return;
    }
    boolean hasOnePairPerRow = table.summary.hasUniqueCodes() || (needsOneMatch && trustsCodes);
    Arrays.fill(matches, 0, type == JoinType.INNER ? 0 : rowCount, -1);
    if (!hasOnePairPerRow) {
      enumeratePairs(batch, codes);
      emitProbeRows(batch);
      return;
    }
    int count = collectFirstPairs(rowCount);
    count = matchPairs(batch, count, count == rowCount);
    if (emitsPairs && type.keepsUnmatchedLeft()) {
      // Each probe row is emitted exactly once, so its columns need no copy.
      projector.project(batch, null, matches, rowCount, count < rowCount, output);
    } else {
      emitPairs(batch, count, count == rowCount);
      emitProbeRows(batch);
    }
  }

  /**
   * Joins a batch with this table as one of several pieces of the build side.
   *
   * @param matched whether each row matched an earlier piece; updated for this one
   */
  void probePiece(Batch batch, long[] codes, boolean[] matched, boolean isLastPiece) {
    findRanges(codes, batch.rowCount());
    for (int row = 0; row < batch.rowCount(); row++) {
      matches[row] = matched[row] ? 0 : -1;
    }
    enumeratePairs(batch, codes);
    for (int row = 0; row < batch.rowCount(); row++) {
      matched[row] = matches[row] >= 0;
    }
    if (isLastPiece) {
      emitProbeRows(batch);
    }
  }

  /** Emits a lane's share of the build rows that are due once all lanes' probes have ended. */
  void emitBuildRows(int lane, int laneCount) {
    int end = (int) (buildMatches.length * (lane + 1L) / laneCount);
    int capacity = context.getBatchRowCount();
    reserveRows(capacity);
    int count = 0;
    for (int row = (int) ((long) buildMatches.length * lane / laneCount); row < end; row++) {
      if (buildMatches[row] == (type == JoinType.RIGHT_SEMI)) {
        buildRows[count++] = row;
      }
      if (count == capacity || (count > 0 && row == end - 1)) {
        context.checkpoint();
        projector.projectBuildRows(buildRows, count, output);
        count = 0;
      }
    }
  }

  private void findRanges(long[] codes, int rowCount) {
    reserveRows(rowCount);
    finder.findRanges(codes, rowCount, !emitsPairs || table.summary.hasUniqueCodes());
    starts = finder.getStarts();
    ends = finder.getEnds();
  }

  private int countMatchingRows(int rowCount) {
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      count += (starts[row] - ends[row]) >>> (Integer.SIZE - 1);
    }
    return count;
  }

  private int collectFirstPairs(int rowCount) {
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      int start = starts[row];
      probeRows[count] = row;
      buildRows[count] = start;
      count += (start - ends[row]) >>> (Integer.SIZE - 1);
    }
    return count;
  }

  private void enumeratePairs(Batch batch, long[] codes) {
    int capacity = context.getBatchRowCount();
    reserveRows(capacity);
    int count = 0;
    for (int row = 0; row < batch.rowCount(); row++) {
      for (int buildRow = starts[row]; buildRow < ends[row] && !isDecided(row, buildRow); ) {
        probeRows[count] = row;
        buildRows[count++] = buildRow++;
        if (count == capacity) {
          context.checkpoint();
          emitCandidates(batch, codes, count);
          count = 0;
          if (!downstream.needsInput()) {
            return;
          }
        }
      }
    }
    emitCandidates(batch, codes, count);
  }

  private void emitCandidates(Batch batch, long[] codes, int candidateCount) {
    int count = finder.retainEqualCodes(codes, probeRows, buildRows, candidateCount);
    emitPairs(batch, matchPairs(batch, count, /* isIdentity= */ false), /* isIdentity= */ false);
  }

  /** Keeps semi and anti joins linear when a key has many rows on both sides. */
  private boolean isDecided(int row, int buildRow) {
    if (emitsPairs) {
      return false;
    }
    return needsOneMatch
        ? matches[row] >= 0
        : trustsCodes && buildRow == starts[row] && buildMatches[buildRow];
  }

  /** Drops the pairs that fail the filter, records the others, and returns their number. */
  private int matchPairs(Batch batch, int pairCount, boolean isIdentity) {
    int count = pairCount;
    if (comparator != null) {
      count = comparator.retainMatches(batch, probeRows, buildRows, count);
    }
    if (filter != null && count > 0) {
      count =
          filter.retainMatches(
              batch, probeRows, buildRows, count, isIdentity && count == pairCount);
    }
    for (int i = 0; type != JoinType.INNER && i < count; i++) {
      if (type == JoinType.SINGLE && matches[probeRows[i]] >= 0) {
        throw new TrivetException(
            SqlState.CARDINALITY_VIOLATION,
            "more than one row returned by a subquery used as an expression");
      }
      matches[probeRows[i]] = buildRows[i];
    }
    for (int i = 0; buildMatches.length > 0 && i < count; i++) {
      // A needless store would take the cache line from the other lanes.
      if (!buildMatches[buildRows[i]]) {
        buildMatches[buildRows[i]] = true;
      }
    }
    return count;
  }

  private void emitPairs(Batch batch, int count, boolean isIdentity) {
    if (emitsPairs && count > 0) {
      projector.project(
          batch,
          isIdentity ? null : probeRows,
          buildRows,
          count,
          /* mayBeMissing= */ false,
          output);
    }
  }

  /** Emits the probe rows that are output without a build row. */
  private void emitProbeRows(Batch batch) {
    if (type != JoinType.SEMI && !type.keepsUnmatchedLeft()) {
      return;
    }
    int keepsMatched = type == JoinType.SEMI || type == JoinType.MARK ? 1 : 0;
    int keepsUnmatched = type.keepsUnmatchedLeft() ? 1 : 0;
    int count = 0;
    for (int row = 0; row < batch.rowCount(); row++) {
      int unmatched = matches[row] >>> (Integer.SIZE - 1);
      probeRows[count] = row;
      buildRows[count] = matches[row];
      count += (unmatched & keepsUnmatched) | (~unmatched & keepsMatched);
    }
    if (count > 0) {
      int[] rows = count == batch.rowCount() ? null : probeRows;
      projector.project(batch, rows, buildRows, count, /* mayBeMissing= */ true, output);
    }
  }

  private void reserveRows(int rowCount) {
    if (matches.length < rowCount) {
      int capacity = Math.max(rowCount, matches.length * 2);
      matches = Arrays.copyOf(matches, capacity);
      probeRows = new int[capacity];
      buildRows = new int[capacity];
    }
  }
}
