package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.LongVector;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads an {@link ArrayTable}, with one pass over the batch for each page that it touches. */
final class ArrayWordFinder implements WordFinder {
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final ArrayTable table;
  private final JoinSpec spec;
  private final CellLocator locator;

  /** Null for a single key of a long type, whose values locate the cells without being coded. */
  private final @Nullable KeyCoder coder;

  private final long[][] words = {new long[0]};

  ArrayWordFinder(ArrayTable table) {
    this.table = table;
    spec = table.getSpec();
    locator = new CellLocator(table.layout);
    KeyFormat keys = spec.keyFormat;
    boolean isSingleLong =
        keys.fields.size() == 1 && keys.hashBits == 0 && keys.fields.getFirst().type().isLong();
    coder = isSingleLong ? null : new KeyCoder(spec, spec.probeKeyIndexes);
  }

  @Override
  public long[][] findWords(Batch batch) {
    int count = batch.rowCount();
    int shift = spec.getMatchBit();
    locateCells(batch);
    if (table.pages.length == 1) {
      readCells(table.pages[0], locator.getPageOffsets(), count, shift, words[0]);
      return words;
    }
    Arrays.fill(words[0], 0, count, 0);
    for (int page = 0; page < table.pages.length; page++) {
      if (locator.selectPage(page)) {
        mergeCells(table.pages[page], locator.getPageOffsets(), count, shift, words[0]);
      }
    }
    return words;
  }

  /** Selects the cells, and an array for their words. */
  private void locateCells(Batch batch) {
    int count = batch.rowCount();
    if (coder != null) {
      words[0] = coder.encode(batch);
      locator.selectCells(words[0], 0, count);
      return;
    }
    LongVector keys = (LongVector) batch.getColumn(spec.probeKeyIndexes[0]);
    locator.selectCells(keys.values(), spec.keyFormat.fields.getFirst().domain().minimum(), count);
    boolean[] nulls = keys.nulls();
    if (nulls != null) {
      locator.deselectCells(nulls);
    }
    if (words[0].length < count) {
      words[0] = new long[locator.getPageOffsets().length];
    }
  }

  private static void readCells(byte[] page, int[] offsets, int count, int shift, long[] output) {
    for (int i = 0; i < count; i++) {
      output[i] = (long) LONG_VIEW.get(page, offsets[i]) << shift;
    }
  }

  private static void mergeCells(byte[] page, int[] offsets, int count, int shift, long[] output) {
    for (int i = 0; i < count; i++) {
      output[i] |= (long) LONG_VIEW.get(page, offsets[i]) << shift;
    }
  }
}
