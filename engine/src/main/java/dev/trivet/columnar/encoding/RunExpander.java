package dev.trivet.columnar.encoding;

import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.DictionaryVector;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.PackedStrings;
import dev.trivet.columnar.Vector;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Converts runs of longs, dictionary codes or strings of one word to rows, in reused arrays. */
public final class RunExpander {
  private static final int MIN_FILLED_RUN_LENGTH = 64;

  /** Searching for the run of one row takes as long as expanding this many rows. */
  private static final int MIN_SEARCH_STRIDE = 16;

  private final PageBuffer buffer = new PageBuffer();

  /** Returns the values of {@code rows}, valid until the next call. */
  public Vector expandRuns(PageRuns runs, PageRows rows) {
    boolean[] nulls = expandNulls(runs, rows.rowCount());
    if (runs.values() instanceof DictionaryVector coded) {
      return new DictionaryVector(
          expandValues(coded.codes(), runs, rows), coded.dictionary(), nulls);
    }
    if (runs.values() instanceof BytesVector flat) {
      PackedStrings packed = Objects.requireNonNull(flat.getPacked());
      long[][] words = {expandValues(packed.words()[0], runs, rows)};
      return new BytesVector(new PackedStrings(packed.layout(), words, rows.rowCount()), nulls);
    }
    return new LongVector(expandValues(((LongVector) runs.values()).values(), runs, rows), nulls);
  }

  private boolean @Nullable [] expandNulls(PageRuns runs, int rowCount) {
    boolean[] runNulls = runs.values().nulls();
    if (runNulls == null) {
      return null;
    }
    boolean[] output = buffer.getNulls(rowCount);
    long[] lengths = runs.lengths();
    for (int run = 0, row = 0; run < runs.count(); run++) {
      Arrays.fill(output, row, row + (int) lengths[run], runNulls[run]);
      row += (int) lengths[run];
    }
    return output;
  }

  private long[] expandValues(long[] runValues, PageRuns runs, PageRows rows) {
    long[] output = buffer.getValues(rows.rowCount());
    if (runs.count() * MIN_FILLED_RUN_LENGTH <= rows.rowCount()) {
      fillRuns(runValues, runs.lengths(), runs.count(), output);
    } else if (rows.selectedCount() * MIN_SEARCH_STRIDE < rows.rowCount()) {
      expandSelected(runValues, runs.lengths(), rows, output);
    } else {
      // A loop per short run would mispredict at every end, so write each step and sum the steps.
      Arrays.fill(output, 0, rows.rowCount(), 0);
      writeSteps(runValues, runs.lengths(), runs.count(), output);
      Transform.DELTA.invert(output, rows.rowCount(), 0);
    }
    return output;
  }

  private static void fillRuns(long[] runValues, long[] lengths, int runCount, long[] output) {
    for (int run = 0, row = 0; run < runCount; run++) {
      Arrays.fill(output, row, row + (int) lengths[run], runValues[run]);
      row += (int) lengths[run];
    }
  }

  private static void writeSteps(long[] runValues, long[] lengths, int runCount, long[] output) {
    long previous = 0;
    for (int run = 0, row = 0; run < runCount; run++) {
      long value = runValues[run];
      output[row] = value - previous;
      previous = value;
      row += (int) lengths[run];
    }
  }

  private static void expandSelected(
      long[] runValues, long[] lengths, PageRows rows, long[] output) {
    int[] selection = rows.selection();
    for (int i = 0, run = -1, endRow = 0; i < rows.selectedCount(); i++) {
      int row = selection[i];
      while (endRow <= row) {
        endRow += (int) lengths[++run];
      }
      output[row] = runValues[run];
    }
  }
}
