package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchGatherer;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.RowUnpacker;
import dev.trivet.columnar.Vector;

/**
 * Assembles chosen columns from a probe batch and the words of a {@link WordFinder}. It selects
 * rows while the payload is still packed, so all fields of a word cost one copy.
 */
final class LookupProjector {
  private final ColumnSources sources;
  private final int matchBit;

  /** The number of words that the columns need. */
  private final int wordCount;

  private final int inputCount;
  private final BatchGatherer gatherer;
  private final RowUnpacker unpacker;
  private final boolean[][] nulls;
  private boolean[] unmatchedFlags = new boolean[0];

  LookupProjector(JoinSpec spec, ColumnSources sources) {
    this.sources = sources;
    matchBit = spec.getMatchBit();
    int probeCount = 0;
    for (int index : sources.probeIndexes) {
      probeCount += index >= 0 ? 1 : 0;
    }
    wordCount = probeCount < sources.columns.size() ? spec.wordCount : 0;
    inputCount = wordCount + probeCount;
    gatherer = new BatchGatherer(inputCount);
    unpacker = new RowUnpacker(spec.buildLayout);
    nulls = new boolean[sources.columns.size()][0];
  }

  /** Projects {@code count} ascending {@code rows}, which are not read if that is all of them. */
  Batch projectRows(Batch probe, long[][] words, int[] rows, int count) {
    return unpackColumns(gatherer.filter(collectInputs(probe, words), rows, count));
  }

  /** Projects all rows, with a payload of NULLs for those without a match. */
  Batch projectOuterRows(Batch probe, long[][] words) {
    Batch output = unpackColumns(collectInputs(probe, words));
    if (sources.readsPayload) {
      flagUnmatchedRows(words[0], probe.rowCount());
    }
    for (int i = 0; i < sources.probeIndexes.length; i++) {
      if (sources.probeIndexes[i] < 0 && sources.payloadIndexes[i] >= 0) {
        nullifyUnmatchedRows(output, i);
      }
    }
    return output;
  }

  /** Projects all rows, with NULL in the column at {@code keyIndex} for those without a match. */
  Batch projectChainedRows(Batch probe, long[][] words, int keyIndex) {
    Batch output = unpackColumns(collectInputs(probe, words));
    flagUnmatchedRows(words[0], probe.rowCount());
    nullifyUnmatchedRows(output, keyIndex);
    return output;
  }

  private void nullifyUnmatchedRows(Batch output, int columnIndex) {
    Vector column = output.getColumn(columnIndex);
    boolean[] flags = mergeNulls(columnIndex, column, output.rowCount());
    output.columns()[columnIndex] = RowUnpacker.replaceNulls(column, flags);
  }

  /** Returns the words, followed by the probe columns. */
  private Batch collectInputs(Batch probe, long[][] words) {
    Vector[] inputs = new Vector[inputCount];
    int next = 0;
    for (; next < wordCount; next++) {
      inputs[next] = new LongVector(words[next], null);
    }
    for (int index : sources.probeIndexes) {
      if (index >= 0) {
        inputs[next++] = probe.getColumn(index);
      }
    }
    return new Batch(probe.rowCount(), inputs);
  }

  private Batch unpackColumns(Batch inputs) {
    Vector[] columns = new Vector[sources.probeIndexes.length];
    for (int i = 0, nextProbeColumn = wordCount; i < columns.length; i++) {
      if (sources.probeIndexes[i] >= 0) {
        columns[i] = inputs.getColumn(nextProbeColumn++);
      } else if (sources.payloadIndexes[i] >= 0) {
        columns[i] = unpacker.unpackField(inputs, sources.payloadIndexes[i]);
      } else {
        columns[i] = createMarks(((LongVector) inputs.getColumn(0)).values(), inputs.rowCount());
      }
    }
    return new Batch(inputs.rowCount(), columns);
  }

  private Vector createMarks(long[] firstWords, int count) {
    long[] marks = new long[count];
    for (int row = 0; row < count; row++) {
      marks[row] = (firstWords[row] >>> matchBit) & 1;
    }
    return new LongVector(marks, null);
  }

  private void flagUnmatchedRows(long[] firstWords, int count) {
    if (unmatchedFlags.length < count) {
      unmatchedFlags = new boolean[firstWords.length];
    }
    boolean[] flags = unmatchedFlags;
    for (int row = 0; row < count; row++) {
      flags[row] = (~(int) (firstWords[row] >>> matchBit) & 1) != 0;
    }
  }

  private boolean[] mergeNulls(int columnIndex, Vector column, int count) {
    boolean[] stored = column.nulls();
    boolean[] unmatched = unmatchedFlags;
    if (stored == null) {
      return unmatched;
    }
    if (nulls[columnIndex].length < count) {
      nulls[columnIndex] = new boolean[unmatched.length];
    }
    boolean[] output = nulls[columnIndex];
    for (int row = 0; row < count; row++) {
      output[row] = stored[row];
      output[row] |= unmatched[row];
    }
    return output;
  }
}
