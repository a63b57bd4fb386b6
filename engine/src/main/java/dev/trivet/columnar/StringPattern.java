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

  /** Returns the pattern of the non-NULL rows, or null if it would be too long or too wide. */
  public static @Nullable StringPattern find(ByteStringVector strings, int rowCount) {
    boolean[] hasByte = new boolean[MAX_LENGTH * BYTE_VALUE_COUNT];
    boolean[] hasLength = new boolean[BYTE_VALUE_COUNT];
    byte[] data = strings.data();
    int maxLength = 0;
    for (int row = 0; row < rowCount; row++) {
      if (strings.isNull(row)) {
        continue;
      }
      int start = strings.getStart(row);
      int length = strings.getEnd(row) - start;
      if (length > MAX_LENGTH) {
        return null;
      }
      hasLength[length] = true;
      maxLength = Math.max(maxLength, length);
      for (int position = 0; position < length; position++) {
        hasByte[position * BYTE_VALUE_COUNT + Byte.toUnsignedInt(data[start + position])] = true;
      }
    }
    return create(
        maxLength,
        position -> listBytes(hasByte, position * BYTE_VALUE_COUNT),
        listBytes(hasLength, 0));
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
