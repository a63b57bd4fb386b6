package dev.trivet.columnar;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Bounds short byte strings, such as codes and identifiers, by the bytes that occur at each
 * position. {@link PatternLayout} packs them into the bits that this leaves open.
 *
 * @param alphabets for each position of the longest string, its possible bytes in ascending order
 * @param lengths the possible lengths in ascending order
 */
public record StringPattern(List<Bytes> alphabets, Bytes lengths) {
  static final int BYTE_VALUE_COUNT = 256;
  private static final long ALPHABET_OVERHEAD_BYTES = 40;

  /** Packing takes a table lookup for each position, so it would lose to a copy of long strings. */
  private static final int MAX_LENGTH = 40;

  /** Every row takes all bits, so more could exceed an average string with its offset. */
  private static final int MAX_BIT_COUNT = 128;

  private static final int SAMPLE_ROW_COUNT = 4096;

  /** Returns the pattern of the non-NULL rows, or null if it would be too long or too wide. */
  public static @Nullable StringPattern find(ByteStringVector strings, int rowCount) {
    boolean[] hasByte = new boolean[MAX_LENGTH * BYTE_VALUE_COUNT];
    boolean[] hasLength = new boolean[BYTE_VALUE_COUNT];
    // A pattern only widens, so the first rows refute most.
    int sampleRowCount = Math.min(rowCount, SAMPLE_ROW_COUNT);
    StringPattern pattern = addRows(strings, 0, sampleRowCount, hasByte, hasLength);
    return pattern == null || sampleRowCount == rowCount
        ? pattern
        : addRows(strings, sampleRowCount, rowCount, hasByte, hasLength);
  }

  /** Flags the rows' bytes and lengths, and returns the pattern of all flags. */
  private static @Nullable StringPattern addRows(
      ByteStringVector strings, int startRow, int endRow, boolean[] hasByte, boolean[] hasLength) {
    byte[] data = strings.data();
    boolean[] nulls = strings.nulls();
    int firstRow =
        strings instanceof BytesVector flat && nulls == null
            ? addEqualLengths(flat, startRow, endRow, hasByte, hasLength)
            : startRow;
    for (int row = firstRow; row < endRow; row++) {
      if (nulls != null && nulls[row]) {
        continue;
      }
      int start = strings.getStart(row);
      int length = strings.getEnd(row) - start;
      if (length > MAX_LENGTH) {
        return null;
      }
      hasLength[length] = true;
      for (int position = 0; position < length; position++) {
        hasByte[position * BYTE_VALUE_COUNT + Byte.toUnsignedInt(data[start + position])] = true;
      }
    }
    Bytes lengths = listBytes(hasLength, 0);
    return create(
        lengths.data().length == 0 ? 0 : lengths.data()[lengths.data().length - 1],
        position -> listBytes(hasByte, position * BYTE_VALUE_COUNT),
        lengths);
  }

  /**
   * Flags the leading rows that have one length, and returns the first other row. It takes a
   * position at a time, and skips those that already have every byte, as most of a UUID's do.
   */
  private static int addEqualLengths(
      BytesVector strings, int startRow, int endRow, boolean[] hasByte, boolean[] hasLength) {
    int[] offsets = strings.offsets();
    int length = startRow == endRow ? 0 : offsets[startRow + 1] - offsets[startRow];
    if (length == 0 || length > MAX_LENGTH) {
      return startRow;
    }
    int row = startRow;
    while (row < endRow && offsets[row + 1] - offsets[row] == length) {
      row++;
    }
    hasLength[length] = true;
    byte[] data = strings.data();
    for (int position = 0; position < length; position++) {
      int index = position * BYTE_VALUE_COUNT;
      if (listBytes(hasByte, index).data().length < BYTE_VALUE_COUNT) {
        for (int offset = offsets[startRow] + position; offset < offsets[row]; offset += length) {
          hasByte[index + Byte.toUnsignedInt(data[offset])] = true;
        }
      }
    }
    return row;
  }

  /** Returns the approximate heap size. */
  public long getRetainedBytes() {
    return alphabets.stream()
        .mapToLong(alphabet -> ALPHABET_OVERHEAD_BYTES + alphabet.data().length)
        .sum();
  }

  /** Returns the bits of an index into {@code alphabet}. */
  static int getIndexBits(Bytes alphabet) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(0, alphabet.data().length - 1));
  }

  /** Returns a pattern that contains both, or null if it would be too wide. */
  @Nullable StringPattern union(StringPattern other) {
    return create(
        Math.max(alphabets.size(), other.alphabets.size()),
        position -> mergeBytes(getAlphabet(position), other.getAlphabet(position)),
        mergeBytes(lengths, other.lengths));
  }

  private Bytes getAlphabet(int position) {
    return position < alphabets.size() ? alphabets.get(position) : new Bytes(new byte[0]);
  }

  private static @Nullable StringPattern create(
      int maxLength, IntFunction<Bytes> getAlphabet, Bytes lengths) {
    List<Bytes> alphabets = IntStream.range(0, maxLength).mapToObj(getAlphabet).toList();
    int bitCount =
        alphabets.stream().mapToInt(StringPattern::getIndexBits).sum() + getIndexBits(lengths);
    return bitCount > MAX_BIT_COUNT ? null : new StringPattern(alphabets, lengths);
  }

  private static Bytes mergeBytes(Bytes first, Bytes second) {
    boolean[] hasByte = new boolean[BYTE_VALUE_COUNT];
    for (Bytes alphabet : List.of(first, second)) {
      for (byte value : alphabet.data()) {
        hasByte[Byte.toUnsignedInt(value)] = true;
      }
    }
    return listBytes(hasByte, 0);
  }

  private static Bytes listBytes(boolean[] hasByte, int offset) {
    byte[] values = new byte[BYTE_VALUE_COUNT];
    int count = 0;
    for (int value = 0; value < BYTE_VALUE_COUNT; value++) {
      if (hasByte[offset + value]) {
        values[count++] = (byte) value;
      }
    }
    return new Bytes(Arrays.copyOf(values, count));
  }
}
