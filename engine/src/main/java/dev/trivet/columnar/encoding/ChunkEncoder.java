package dev.trivet.columnar.encoding;

import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.BytesVector;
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
    return encodeStrings(StringChunk.analyzeStrings(strings, rowCount), output);
  }

  /** Like {@link #encodeLongs}, for analyzed strings. Overwrites their codes. */
  public int[] encodeStrings(StringChunk chunk, ByteOutput output) {
    int rowCount = chunk.rowCount();
    if (!(chunk.rows() instanceof DictionaryVector coded)) {
      output.writeVarLong(0);
      return writeChunk(createStringEncoder(chunk, PAGE_ROW_COUNT), rowCount, output);
    }
    int size = coded.dictionary().size();
    BytesVector entryStrings = coded.dictionary().entries();
    PageEncoder entries =
        size > Domain.MAX_VALUE_COUNT
            ? createStringEncoder(chunk, size)
            : new FlatStringEncoder(entryStrings, size, size, sorter);
    long[] codeValues =
        entries instanceof PackedStringEncoder ? coded.codes().clone() : coded.codes();
    PageEncoder codes = createLongEncoder(codeValues, coded.nulls(), rowCount);
    // If the values repeat only in runs, a dictionary saves nothing, and every page read needs it.
    if (entries instanceof PackedStringEncoder
        && entries.estimateBitCount() > codes.estimateBitCount()) {
      double bitCount = entries.estimateBitCount() + codes.estimateBitCount();
      PageEncoder packed =
          tryPackStrings(chunk.pattern(), coded, rowCount, PAGE_ROW_COUNT, bitCount);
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

  /** Returns an encoder of the chunk's values. */
  private PageEncoder createStringEncoder(StringChunk chunk, int pageRowCount) {
    BytesVector strings = chunk.values();
    int rowCount = chunk.valueCount();
    var flat = new FlatStringEncoder(strings, rowCount, pageRowCount, sorter);
    PageEncoder packed =
        flat.getByteCount() < FlatStringEncoder.MIN_COMPRESSED_BYTES
            ? null
            : tryPackStrings(
                chunk.pattern(), strings, rowCount, pageRowCount, flat.estimateBitCount());
    return packed == null ? flat : packed;
  }

  /**
   * Returns null if the strings have no pattern, or an encoding of {@code rivalBitCount} is better.
   */
  private @Nullable PageEncoder tryPackStrings(
      @Nullable StringPattern pattern,
      ByteStringVector strings,
      int rowCount,
      int pageRowCount,
      double rivalBitCount) {
    if (pattern == null) {
      return null;
    }
    var encoder = new PackedStringEncoder(pattern, strings, rowCount, pageRowCount, sorter);
    return encoder.estimateBitCount() <= rivalBitCount * PACKED_SIZE_RATIO ? encoder : null;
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
