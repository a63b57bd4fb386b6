package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.DictionaryVector;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.execution.OperatorContext;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.JoinType;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Joins probe batches with one {@link JoinTable}, by the rules of the join type. */
final class TableProber {
  /**
   * Among fewer match flags, a needless store would take the cache line from the other lanes. Among
   * more, the test that avoids it is mispredicted too often.
   */
  private static final int MAX_CONTENDED_FLAG_COUNT = 1 << 14;

  private final JoinType type;
  private final JoinTable table;
  private final OperatorContext context;
  private final BatchSink downstream;
  private final PairProjector.Output output;
  private final @Nullable PairFilter filter;
  private final @Nullable KeyComparator comparator;

  /** Whether equal codes prove a match. */
  private final boolean trustsCodes;

  private final boolean hasResidual;
  private final PairProjector projector;
  private final boolean emitsPairs;
  private final boolean needsOneMatch;
  private final boolean[] buildMatches;

  private final KeyCoder coder;
  private final int[] keyIndexes;
  private final @Nullable EntryMatcher entryMatcher;
  private final RowFinder finder;
  private final PairEnumerator enumerator;
  private final @Nullable IndexProber indexProber;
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
    enumerator = new PairEnumerator(table, finder);
    filter = PairFilter.create(spec, table);
    comparator = spec.stringKeys.isEmpty() ? null : new KeyComparator(spec, table);
    trustsCodes = comparator == null && filter == null;
    hasResidual = !spec.join.residual().equals(Constant.TRUE);
    projector = new PairProjector(spec, table, spec.outputSources);
    needsOneMatch = spec.needsOneMatch();
    emitsPairs = !needsOneMatch && type != JoinType.RIGHT_SEMI && type != JoinType.RIGHT_ANTI;
    this.buildMatches = buildMatches;
    keyIndexes = spec.probeKeyIndexes;
    coder = new KeyCoder(spec, keyIndexes);
    indexProber = table.indexes.isEmpty() ? null : new IndexProber(spec, table, context);
    entryMatcher =
        comparator != null && keyIndexes.length == 1 && table.summary.hasUniqueCodes()
            ? new EntryMatcher(spec, coder, finder, comparator)
            : null;
  }

  void useDictionaries(PayloadDictionaries dictionaries) {
    projector.useDictionaries(dictionaries, context.getChoices());
  }

  static boolean[] createBuildMatches(JoinSpec spec, JoinTable table) {
    return new boolean[spec.join.type().tracksRightMatches() ? table.summary.rowCount() : 0];
  }

  /** Joins a batch whose rows can match only this table. */
  void probe(Batch batch) {
    int rowCount = batch.rowCount();
    reserveRows(rowCount);
    Arrays.fill(matches, 0, type == JoinType.INNER ? 0 : rowCount, -1);
    if (indexProber != null) {
      enumerateIndexedPairs(batch, indexProber);
      emitProbeRows(batch);
      return;
    }
    if (entryMatcher != null && batch.getColumn(keyIndexes[0]) instanceof DictionaryVector keys) {
      entryMatcher.findRanges(keys, rowCount, probeRows, buildRows);
      joinFirstPairs(batch, null);
      return;
    }
    long[] codes = findRanges(batch);
    if (table.summary.hasUniqueCodes() || (needsOneMatch && trustsCodes)) {
      joinFirstPairs(batch, comparator);
    } else if (emitsPairs) {
      enumerateAllPairs(batch, codes);
      emitProbeRows(batch);
    } else {
      enumeratePairs(batch, codes);
      emitProbeRows(batch);
    }
  }

  /** Joins each row with the first of its range, unless {@code keyComparator} rejects the pair. */
  private void joinFirstPairs(Batch batch, @Nullable KeyComparator keyComparator) {
    int rowCount = batch.rowCount();
    boolean isLookup =
        emitsPairs && keyComparator == null && filter == null && !type.tracksRightMatches();
    if (isLookup && countMatchingRows(rowCount) == rowCount) {
      projector.project(
          batch, null, finder.getStarts(), rowCount, /* mayBeMissing= */ false, output);
      return;
    }
    int count = finder.collectFirstPairs(rowCount, probeRows, buildRows);
    if (keyComparator != null) {
      count = keyComparator.retainMatches(batch, probeRows, buildRows, count);
    }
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
  void probePiece(Batch batch, boolean[] matched, boolean isLastPiece) {
    reserveRows(batch.rowCount());
    for (int row = 0; row < batch.rowCount(); row++) {
      matches[row] = matched[row] ? 0 : -1;
    }
    if (indexProber == null) {
      enumeratePairs(batch, findRanges(batch));
    } else {
      enumerateIndexedPairs(batch, indexProber);
    }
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
    int inversion = type == JoinType.RIGHT_SEMI ? 0 : 1;
    int[] rows = buildRows;
    boolean[] flags = buildMatches;
    for (int row = (int) ((long) flags.length * lane / laneCount); row < end; ) {
      int count = 0;
      for (; row < end && count < capacity; row++) {
        rows[count] = row;
        count += (flags[row] ? 1 : 0) ^ inversion;
      }
      context.checkpoint();
      projector.projectBuildRows(rows, count, output);
    }
  }

  /** Returns the rows' codes. */
  private long[] findRanges(Batch batch) {
    long[] codes = coder.encode(batch);
    finder.findRanges(codes, batch.rowCount(), !emitsPairs || table.summary.hasUniqueCodes());
    return codes;
  }

  private int countMatchingRows(int rowCount) {
    int[] starts = finder.getStarts();
    int[] ends = finder.getEnds();
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      count += (starts[row] - ends[row]) >>> (Integer.SIZE - 1);
    }
    return count;
  }

  private void enumerateIndexedPairs(Batch batch, IndexProber prober) {
    reserveRows(context.getBatchRowCount());
    prober.listPairs(
        batch,
        coder.encode(batch),
        new IndexProber.Output(
            probeRows,
            buildRows,
            matches,
            count -> {
              emitCandidates(batch, count);
              return downstream.needsInput();
            }));
  }

  /** Like {@link #enumeratePairs}, for a join that needs every match. */
  private void enumerateAllPairs(Batch batch, long[] codes) {
    int capacity = context.getBatchRowCount();
    reserveRows(capacity + PairEnumerator.UNROLLED_PAIR_COUNT);
    for (int row = 0;
        row < batch.rowCount() && downstream.needsInput();
        row = enumerator.getNextRow()) {
      context.checkpoint();
      emitCandidates(
          batch,
          enumerator.listPairs(codes, row, batch.rowCount(), capacity, probeRows, buildRows));
    }
  }

  private void enumeratePairs(Batch batch, long[] codes) {
    WordPages words = table.words;
    long[] page = words.getPageCount() == 1 ? words.getPage(0) : null;
    int wordCount = words.wordCount;
    long codeMask = table.codeMask;
    int[] starts = finder.getStarts();
    int[] ends = finder.getEnds();
    int capacity = context.getBatchRowCount();
    reserveRows(capacity);
    if (!emitsPairs && !trustsCodes) {
      decideByFirstPairs(batch);
    }
    int count = 0;
    for (int row = 0; row < batch.rowCount(); row++) {
      long code = codes[row];
      for (int buildRow = starts[row], end = ends[row];
          buildRow < end && !isDecided(row, buildRow); ) {
        probeRows[count] = row;
        buildRows[count] = buildRow;
        long word = page == null ? words.getFirstWord(buildRow) : page[(buildRow + 1) * wordCount];
        count += (int) ((((word & codeMask) ^ code) - 1) >>> (Long.SIZE - 1));
        buildRow++;
        if (count == capacity) {
          context.checkpoint();
          emitCandidates(batch, count);
          count = 0;
          if (!downstream.needsInput()) {
            return;
          }
        }
      }
    }
    emitCandidates(batch, count);
  }

  /**
   * Verifies the first pair of each range of a semi or anti join, and removes it from the range. A
   * match decides a probe row. Without a residual condition, so does a match with a marked build
   * row: the probe row that marked it has an equal key, and marks all its duplicates.
   */
  private void decideByFirstPairs(Batch batch) {
    int[] starts = finder.getStarts();
    int count = finder.collectFirstPairs(batch.rowCount(), probeRows, buildRows);
    for (int i = 0; i < count; i++) {
      starts[probeRows[i]]++;
    }
    if (comparator != null) {
      count = comparator.retainMatches(batch, probeRows, buildRows, count);
    }
    if (filter != null && count > 0) {
      count = filter.retainMatches(batch, probeRows, buildRows, count, /* isIdentity= */ false);
    }
    for (int i = 0; i < count; i++) {
      matches[probeRows[i]] = buildRows[i];
      if (needsOneMatch) {
        continue;
      }
      if (!buildMatches[buildRows[i]]) {
        buildMatches[buildRows[i]] = true;
      } else if (!hasResidual) {
        starts[probeRows[i]] = finder.getEnds()[probeRows[i]];
      }
    }
  }

  private void emitCandidates(Batch batch, int candidateCount) {
    int count = candidateCount;
    if (comparator != null) {
      count = comparator.retainMatches(batch, probeRows, buildRows, count);
    }
    emitPairs(batch, matchPairs(batch, count, /* isIdentity= */ false), /* isIdentity= */ false);
  }

  /** Keeps semi and anti joins linear when a key has many rows on both sides. */
  private boolean isDecided(int row, int buildRow) {
    if (emitsPairs) {
      return false;
    }
    return needsOneMatch
        ? matches[row] >= 0
        : trustsCodes && buildRow == finder.getStarts()[row] && buildMatches[buildRow];
  }

  /** Drops the pairs that fail the filter, records the others, and returns their number. */
  private int matchPairs(Batch batch, int pairCount, boolean isIdentity) {
    int count =
        filter == null || pairCount == 0
            ? pairCount
            : filter.retainMatches(batch, probeRows, buildRows, pairCount, isIdentity);
    for (int i = 0; type != JoinType.INNER && i < count; i++) {
      if (type == JoinType.SINGLE && matches[probeRows[i]] >= 0) {
        throw new TrivetException(
            SqlState.CARDINALITY_VIOLATION,
            "more than one row returned by a subquery used as an expression");
      }
      matches[probeRows[i]] = buildRows[i];
    }
    if (buildMatches.length > 0) {
      flagBuildRows(buildRows, count, buildMatches);
    }
    return count;
  }

  private static void flagBuildRows(int[] rows, int count, boolean[] flags) {
    if (flags.length > MAX_CONTENDED_FLAG_COUNT) {
      for (int i = 0; i < count; i++) {
        flags[rows[i]] = true;
      }
      return;
    }
    for (int i = 0; i < count; i++) {
      if (!flags[rows[i]]) {
        flags[rows[i]] = true;
      }
    }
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
