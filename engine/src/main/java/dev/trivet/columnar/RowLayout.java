package dev.trivet.columnar;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Assigns each field of a row just the bits that its {@link Domain} needs, in as few 64-bit words
 * as possible. Exchanges, hash tables and group keys then move words, not columns.
 *
 * <p>A long is stored as its distance from the domain's minimum, and a string as its index in the
 * domain's value list. A byte string without a value list stays a column of its own. A nullable
 * field has one more bit, and all-zero value bits when NULL, so equal rows have equal words.
 */
public final class RowLayout {
  /** A run of bits within one word. With no bits, it has no word. */
  record BitRange(int word, int shift, int bitCount) {
    long getMask() {
      return bitCount == 0 ? 0 : -1L >>> (Long.SIZE - bitCount);
    }
  }

  /**
   * Where one field is stored.
   *
   * @param stringIndex the index among the unpacked string columns, or -1 if the field is packed
   */
  record Slot(
      Field field,
      BitRange value,
      BitRange nullFlag,
      long base,
      @Nullable Dictionary dictionary,
      int stringIndex) {}

  private final List<Slot> slots = new ArrayList<>();
  private final List<DataType> stringTypes = new ArrayList<>();
  private int[] wordBits = new int[0];
  private int totalBitCount;

  public RowLayout(List<Field> fields) {
    this(fields, 0);
  }

  /** Creates a layout that leaves the low {@code reservedBits} of word 0 zero, for the caller. */
  public RowLayout(List<Field> fields, int reservedBits) {
    allocateBits(reservedBits);
    int[] bitCounts = new int[fields.size() * 2];
    for (int i = 0; i < fields.size(); i++) {
      Field field = fields.get(i);
      bitCounts[2 * i] = getValueBits(field);
      bitCounts[2 * i + 1] = isPacked(field) && field.domain().nullable() ? 1 : 0;
    }
    BitRange[] ranges = new BitRange[bitCounts.length];
    // First fit, widest first.
    IntStream.range(0, ranges.length)
        .boxed()
        .sorted(Comparator.comparingInt(index -> -bitCounts[index]))
        .forEachOrdered(index -> ranges[index] = allocateBits(bitCounts[index]));
    for (int i = 0; i < fields.size(); i++) {
      slots.add(createSlot(fields.get(i), ranges[2 * i], ranges[2 * i + 1]));
    }
  }

  /** Returns whether the field is stored in words, and not as a string column. */
  public static boolean isPacked(Field field) {
    return field.type().isLong() || field.domain().values() != null;
  }

  /** Returns the bits that a packed field takes, with its NULL flag, and 0 for any other field. */
  public static int getFieldBits(Field field) {
    return getValueBits(field) + (isPacked(field) && field.domain().nullable() ? 1 : 0);
  }

  /** Returns the word count, which is 0 if no packed field has more than one possible value. */
  public int getWordCount() {
    return wordBits.length;
  }

  /** Returns how many low bits of {@code word} are in use. The others are zero. */
  public int getWordBits(int word) {
    return wordBits[word];
  }

  public int getBitCount() {
    return totalBitCount;
  }

  public int getStringCount() {
    return stringTypes.size();
  }

  /** Returns the column types of a packed batch: BIGINT for each word, then the strings. */
  public List<DataType> getPackedTypes() {
    List<DataType> types = new ArrayList<>();
    for (int word = 0; word < wordBits.length; word++) {
      types.add(DataType.BIGINT);
    }
    types.addAll(stringTypes);
    return types;
  }

  List<Slot> getSlots() {
    return slots;
  }

  private static int getValueBits(Field field) {
    Domain domain = field.domain();
    List<Bytes> values = domain.values();
    long largestCode;
    if (field.type().isLong()) {
      largestCode = domain.maximum() - domain.minimum();
    } else {
      largestCode = values == null ? 0 : Math.max(0, values.size() - 1);
    }
    return Long.SIZE - Long.numberOfLeadingZeros(largestCode);
  }

  private BitRange allocateBits(int bitCount) {
    if (bitCount == 0) {
      return new BitRange(-1, 0, 0);
    }
    int word = 0;
    while (word < wordBits.length && wordBits[word] + bitCount > Long.SIZE) {
      word++;
    }
    if (word == wordBits.length) {
      wordBits = Arrays.copyOf(wordBits, word + 1);
    }
    wordBits[word] += bitCount;
    totalBitCount += bitCount;
    return new BitRange(word, wordBits[word] - bitCount, bitCount);
  }

  private Slot createSlot(Field field, BitRange value, BitRange nullFlag) {
    List<Bytes> values = field.domain().values();
    if (field.type().isLong()) {
      return new Slot(field, value, nullFlag, field.domain().minimum(), null, -1);
    }
    if (values != null) {
      return new Slot(field, value, nullFlag, 0, Dictionary.of(values), -1);
    }
    stringTypes.add(field.type());
    return new Slot(field, value, nullFlag, 0, null, stringTypes.size() - 1);
  }
}
