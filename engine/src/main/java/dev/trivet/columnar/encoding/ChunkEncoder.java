package dev.trivet.columnar.encoding;

import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.DictionaryVector;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.StringPattern;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one column of a row group as a chunk: a header with the model and any dictionary, then
 * pages that {@link ChunkDecoder} can decode in any order. Equal input gives equal bytes on every
 * node.
 */
public final class ChunkEncoder {
  public static final int PAGE_ROW_COUNT = 2048;

  private static final int MAX_DICTIONARY_SIZE = 1 << 15;
  private static final int MAX_DICTIONARY_BYTES = 1 << 18;

  /** Packed strings decode and join several times faster, so they may be a little larger. */
  private static final double PACKED_SIZE_RATIO = 1.1;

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
    return writeChunk(createLongEncoder(longs.values(), longs.nulls(), rowCount), rowCount, output);
  }

  /** Like {@link #encodeLongs}, for byte strings. The NULL rows of a flat vector must be empty. */
  public int[] encodeStrings(ByteStringVector strings, int rowCount, ByteOutput output) {
    // A dictionary pays if each value occurs at least twice on average.
    DictionaryVector coded =
        DictionaryBuilder.encodeStrings(
            strings, rowCount, Math.min(rowCount / 2, MAX_DICTIONARY_SIZE), MAX_DICTIONARY_BYTES);
    if (coded == null) {
      output.writeVarLong(0);
      BytesVector flat = flattenStrings(strings, rowCount);
      return writeChunk(createStringEncoder(flat, rowCount, PAGE_ROW_COUNT), rowCount, output);
    }
    int size = coded.dictionary().size();
    BytesVector entryStrings = coded.dictionary().entries();
    PageEncoder entries =
        size > Domain.MAX_VALUE_COUNT
            ? createStringEncoder(entryStrings, size, size)
            : new FlatStringEncoder(entryStrings, size, size, sorter);
    PageEncoder codes = createLongEncoder(coded.codes(), strings.nulls(), rowCount);
    // If the values repeat only in runs, a dictionary saves nothing, and every page read needs it.
    if (entries instanceof PackedStringEncoder
        && entries.estimateBitCount() > codes.estimateBitCount()) {
      double bitCount = entries.estimateBitCount() + codes.estimateBitCount();
      PageEncoder packed = tryPackStrings(strings, rowCount, PAGE_ROW_COUNT, bitCount);
      if (packed != null) {
        output.writeVarLong(0);
        return writeChunk(packed, rowCount, output);
      }
    }
    output.writeVarLong(size);
    entries.writeModel(output);
    entries.writePage(0, output);
    return writeChunk(codes, rowCount, output);
  }

  private PageEncoder createLongEncoder(long[] values, boolean @Nullable [] nulls, int rowCount) {
    return new LongEncoder(PagedLongs.of(values, nulls, rowCount, PAGE_ROW_COUNT), sorter);
  }

  private PageEncoder createStringEncoder(BytesVector strings, int rowCount, int pageRowCount) {
    var flat = new FlatStringEncoder(strings, rowCount, pageRowCount, sorter);
    PageEncoder packed =
        flat.getByteCount() < FlatStringEncoder.MIN_COMPRESSED_BYTES
            ? null
            : tryPackStrings(strings, rowCount, pageRowCount, flat.estimateBitCount());
    return packed == null ? flat : packed;
  }

  /**
   * Returns null if the strings have no pattern, or an encoding of {@code rivalBitCount} is better.
   */
  private @Nullable PageEncoder tryPackStrings(
      ByteStringVector strings, int rowCount, int pageRowCount, double rivalBitCount) {
    StringPattern pattern = StringPattern.find(strings, rowCount);
    if (pattern == null) {
      return null;
    }
    var encoder = new PackedStringEncoder(pattern, strings, rowCount, pageRowCount, sorter);
    return encoder.estimateBitCount() <= rivalBitCount * PACKED_SIZE_RATIO ? encoder : null;
  }

  private static BytesVector flattenStrings(ByteStringVector strings, int rowCount) {
    if (strings instanceof BytesVector flat) {
      return flat;
    }
    BytesVectorBuilder builder = new BytesVectorBuilder();
    builder.appendRange(strings, 0, rowCount);
    return builder.build();
  }

  private static int[] writeChunk(PageEncoder encoder, int rowCount, ByteOutput output) {
    encoder.writeModel(output);
    int[] ends = new int[getPageCount(rowCount) + 1];
    ends[0] = output.getSize();
    for (int page = 0; page + 1 < ends.length; page++) {
      encoder.writePage(page, output);
      ends[page + 1] = output.getSize();
    }
    return ends;
  }
}
