package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.FlagSelector;
import dev.trivet.columnar.LongVector;
import org.jspecify.annotations.Nullable;

/** Reads a {@link CellTable} that is an array. */
final class ArrayWordFinder implements WordFinder {
  private final CellPages cells;
  private final long minimumCode;
  private final JoinSpec spec;

  /** Null for a single key of a long type, whose values locate the cells without being coded. */
  private final @Nullable KeyCoder coder;

  private int[] addresses = new int[0];
  private long[][] words;

  ArrayWordFinder(CellTable table) {
    cells = table.cells();
    minimumCode = table.minimumCode();
    spec = table.getSpec();
    words = new long[spec.wordCount][0];
    KeyFormat keys = spec.keyFormat;
    boolean isSingleLong =
        keys.fields.size() == 1 && keys.hashBits == 0 && keys.fields.getFirst().type().isLong();
    coder = isSingleLong ? null : new KeyCoder(spec, spec.probeKeyIndexes);
  }

  @Override
  public long[][] findWords(Batch batch) {
    int count = batch.rowCount();
    if (addresses.length < count) {
      addresses = new int[Math.max(count, 2 * addresses.length)];
      words = new long[words.length][addresses.length];
    }
    findAddresses(batch);
    int page = cells.findCommonPage(addresses, count);
    for (int word = 0; word < words.length; word++) {
      int shift = word == 0 ? cells.format.matchBit : 0;
      cells.readWords(page, addresses, count, word, shift, words[word]);
    }
    return words;
  }

  private void findAddresses(Batch batch) {
    int count = batch.rowCount();
    if (coder != null) {
      cells.computeAddresses(coder.encode(batch), minimumCode, count, addresses);
      return;
    }
    LongVector keys = (LongVector) batch.getColumn(spec.probeKeyIndexes[0]);
    long minimum = spec.keyFormat.fields.getFirst().domain().minimum() + minimumCode;
    cells.computeAddresses(keys.values(), minimum, count, addresses);
    boolean[] nulls = keys.nulls();
    if (nulls != null) {
      FlagSelector.clearNullRows(nulls, count, addresses);
    }
  }
}
