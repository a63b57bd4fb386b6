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
 * domain's value list, or else as the words of its pattern. Any other byte string stays a column of
 * its own. A nullable field has one more bit, and all-zero value bits when NULL, so equal rows have
 * equal words.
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
   * @param values the value's bits: one range, or one for each word of {@code pattern}
   * @param stringIndex the index among the unpacked string columns, or -1 if the field is packed
   */
  record Slot(
      Field field,
      List<BitRange> values,
      BitRange nullFlag,
      long base,
      @Nullable Dictionary dictionary,
      @Nullable PatternLayout pattern,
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
    @Nullable PatternLayout[] patterns = new PatternLayout[fields.size()];
    // Each field has its value's ranges, and then that of its NULL flag.
    List<Integer> bitCounts = new ArrayList<>();
    int[] starts = new int[fields.size() + 1];
    for (int i = 0; i < fields.size(); i++) {
      Field field = fields.get(i);
      patterns[i] = createPatternLayout(field);
      Arrays.stream(getValueBits(field, patterns[i])).forEach(bitCounts::add);
      bitCounts.add(getNullBits(field));
      starts[i + 1] = bitCounts.size();
    }
    BitRange[] ranges = new BitRange[bitCounts.size()];
    // First fit, widest first.
    IntStream.range(0, ranges.length)
        .boxed()
        .sorted(Comparator.comparingInt(index -> -bitCounts.get(index)))
        .forEachOrdered(index -> ranges[index] = allocateBits(bitCounts.get(index)));
    for (int i = 0; i < fields.size(); i++) {
      int flagIndex = starts[i + 1] - 1;
      List<BitRange> values = List.of(Arrays.copyOfRange(ranges, starts[i], flagIndex));
      slots.add(createSlot(fields.get(i), values, ranges[flagIndex], patterns[i]));
    }
  }

  /** Returns whether the field is stored in words, and not as a string column. */
  public static boolean isPacked(Field field) {
    return field.type().isLong() || field.domain().values() != null || getPattern(field) != null;
  }

  /** Returns the bits that a packed field takes, with its NULL flag, and 0 for any other field. */
  public static int getFieldBits(Field field) {
    return Arrays.stream(getValueBits(field, createPatternLayout(field))).sum()
        + getNullBits(field);
  }

  /** Returns the layout of the field's pattern, or null if it has none. */
  public static @Nullable PatternLayout createPatternLayout(Field field) {
    StringPattern pattern = getPattern(field);
    return pattern == null ? null : new PatternLayout(pattern);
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

  /** The bytes of numbers align at their ends, so their positions have no small alphabets. */
  private static @Nullable StringPattern getPattern(Field field) {
    return field.type().isString() ? field.domain().pattern() : null;
  }

  private static int getNullBits(Field field) {
    return isPacked(field) && field.domain().nullable() ? 1 : 0;
  }

  private static int[] getValueBits(Field field, @Nullable PatternLayout pattern) {
    if (pattern != null) {
      return pattern.getWordBits();
    }
    Domain domain = field.domain();
    List<Bytes> values = domain.values();
    long largestCode;
    if (field.type().isLong()) {
      largestCode = domain.maximum() - domain.minimum();
    } else {
      largestCode = values == null ? 0 : Math.max(0, values.size() - 1);
    }
    return new int[] {Long.SIZE - Long.numberOfLeadingZeros(largestCode)};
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

  private Slot createSlot(
      Field field, List<BitRange> ranges, BitRange nullFlag, @Nullable PatternLayout pattern) {
    if (!isPacked(field)) {
      stringTypes.add(field.type());
      return new Slot(field, ranges, nullFlag, 0, null, null, stringTypes.size() - 1);
    }
    if (field.type().isLong()) {
      return new Slot(field, ranges, nullFlag, field.domain().minimum(), null, null, -1);
    }
    List<Bytes> values = field.domain().values();
    return new Slot(
        field, ranges, nullFlag, 0, values == null ? null : Dictionary.of(values), pattern, -1);
  }
}
