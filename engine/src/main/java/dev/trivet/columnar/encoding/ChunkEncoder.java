package dev.trivet.columnar.encoding;

import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.Dictionary;
import dev.trivet.columnar.DictionaryVector;
import dev.trivet.columnar.LongVector;
import java.util.function.ObjIntConsumer;

/**
 * Encodes one column of a row group as a chunk: a header with the model and any dictionary, then
 * pages that {@link ChunkDecoder} can decode in any order. Equal input gives equal bytes on every
 * node.
 */
public final class ChunkEncoder {
  public static final int PAGE_ROW_COUNT = 2048;

  private static final int MAX_DICTIONARY_SIZE = 1 << 15;
  private static final int MAX_DICTIONARY_BYTES = 1 << 18;

  private final RadixSorter sorter = new RadixSorter();

  public static int getPageCount(int rowCount) {
    return Math.ceilDiv(rowCount, PAGE_ROW_COUNT);
  }

  /** Returns the estimated encoded size of a row. Overwrites the vector's values. */
  public double estimateBitsPerValue(LongVector longs, int rowCount) {
    PagedLongs rows = PagedLongs.of(longs.values(), longs.nulls(), rowCount, PAGE_ROW_COUNT);
    rows.removeDivisor();
    return Cascade.select(rows, sorter).bitCount() / rowCount;
  }

  /**
   * Appends a chunk of at least one row. Overwrites the vector's values.
   *
   * @return the size of {@code output} after the header and after each page
   */
  public int[] encodeLongs(LongVector longs, int rowCount, ByteOutput output) {
    LongEncoder encoder =
        new LongEncoder(
            PagedLongs.of(longs.values(), longs.nulls(), rowCount, PAGE_ROW_COUNT), sorter);
    encoder.writeModel(output);
    return writePages(rowCount, output, (target, page) -> encoder.writePage(page, target));
  }

  /** Like {@link #encodeLongs}, for byte strings. The NULL rows of a flat vector must be empty. */
  public int[] encodeStrings(ByteStringVector strings, int rowCount, ByteOutput output) {
    // A dictionary pays if each value occurs at least twice on average.
    DictionaryVector coded =
        DictionaryBuilder.encodeStrings(
            strings, rowCount, Math.min(rowCount / 2, MAX_DICTIONARY_SIZE), MAX_DICTIONARY_BYTES);
    if (coded == null) {
      output.writeVarLong(0);
      var encoder =
          new FlatStringEncoder(
              flattenStrings(strings, rowCount), rowCount, PAGE_ROW_COUNT, sorter);
      encoder.writeModel(output);
      return writePages(rowCount, output, (target, page) -> encoder.writePage(page, target));
    }
    Dictionary dictionary = coded.dictionary();
    int size = dictionary.size();
    output.writeVarLong(size);
    var entryEncoder = new FlatStringEncoder(dictionary.entries(), size, size, sorter);
    entryEncoder.writeModel(output);
    entryEncoder.writePage(0, output);
    return encodeLongs(new LongVector(coded.codes(), strings.nulls()), rowCount, output);
  }

  private static BytesVector flattenStrings(ByteStringVector strings, int rowCount) {
    if (strings instanceof BytesVector flat) {
      return flat;
    }
    BytesVectorBuilder builder = new BytesVectorBuilder();
    builder.appendRange(strings, 0, rowCount);
    return builder.build();
  }

  private static int[] writePages(
      int rowCount, ByteOutput output, ObjIntConsumer<ByteOutput> pageWriter) {
    int[] ends = new int[getPageCount(rowCount) + 1];
    ends[0] = output.getSize();
    for (int page = 0; page + 1 < ends.length; page++) {
      pageWriter.accept(output, page);
      ends[page + 1] = output.getSize();
    }
    return ends;
  }
}
