package dev.trivet.benchmark.generator;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.benchmark.siltmark.Calendar;
import dev.trivet.benchmark.siltmark.Choice;
import dev.trivet.benchmark.siltmark.Siltmark;
import dev.trivet.columnar.Batch;
import dev.trivet.columnar.Bytes;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.Dictionary;
import dev.trivet.columnar.DictionaryVector;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects rows value by value, in the order of their columns, and returns them as a batch. All
 * values of a column must be added by the same method.
 */
final class RowBuffer {
  static final int ROW_CAPACITY = Batch.DEFAULT_ROW_COUNT;

  private static final long FIRST_EPOCH_DAY = Calendar.FIRST_DATE.toEpochDay();
  private static final long SECONDS_PER_DAY = 86_400;
  private static final long MICROSECONDS_PER_SECOND = 1_000_000;
  private static final byte[] HEX_DIGITS = "0123456789ABCDEF".getBytes(US_ASCII);

  private final long[][] values;
  private final boolean[] @Nullable [] nulls;
  private final @Nullable Dictionary[] dictionaries;
  private final @Nullable BytesVectorBuilder[] texts;
  private final byte[] digits = new byte[2 * Long.BYTES];
  private int rowCount;
  private int column;

  RowBuffer(int columnCount) {
    values = new long[columnCount][ROW_CAPACITY];
    nulls = new boolean[columnCount][];
    dictionaries = new Dictionary[columnCount];
    texts = new BytesVectorBuilder[columnCount];
  }

  int getRowCount() {
    return rowCount;
  }

  /** Adds an integer, or cents. */
  void addNumber(long value) {
    values[column++][rowCount] = value;
  }

  /** Adds NULL for {@link Siltmark#NULL}. */
  void addNullableNumber(long value) {
    boolean[] flags = nulls[column];
    if (flags == null) {
      flags = new boolean[ROW_CAPACITY];
      nulls[column] = flags;
    }
    flags[rowCount] = value == Siltmark.NULL;
    addNumber(Math.max(value, 0));
  }

  void addBoolean(boolean value) {
    addNumber(value ? 1 : 0);
  }

  void addDate(int day) {
    addNumber(FIRST_EPOCH_DAY + day);
  }

  void addTimestamp(int day, int second) {
    addNumber(((FIRST_EPOCH_DAY + day) * SECONDS_PER_DAY + second) * MICROSECONDS_PER_SECOND);
  }

  void addChoice(Choice choice, long key) {
    addCode(choice.getValues(), choice.drawCode(key));
  }

  void addCode(List<String> entries, int code) {
    defineDictionary(entries);
    addNumber(code);
  }

  void addNullableCode(List<String> entries, int code) {
    defineDictionary(entries);
    addNullableNumber(code);
  }

  void addText(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    addBytes(bytes, 0, bytes.length);
  }

  /** Adds a positive number as text in upper-case hexadecimal digits. */
  void addHexadecimal(long number) {
    int start = digits.length;
    for (long rest = number; rest != 0; rest >>>= 4) {
      digits[--start] = HEX_DIGITS[(int) (rest & 15)];
    }
    addBytes(digits, start, digits.length);
  }

  void endRow() {
    rowCount++;
    column = 0;
  }

  /** Empties the buffer. The batch is valid until the next value is added. */
  Batch takeBatch() {
    Vector[] columns = new Vector[values.length];
    Arrays.setAll(columns, this::createVector);
    Arrays.fill(texts, null);
    Batch batch = new Batch(rowCount, columns);
    rowCount = 0;
    return batch;
  }

  private Vector createVector(int index) {
    BytesVectorBuilder text = texts[index];
    if (text != null) {
      return text.build();
    }
    Dictionary dictionary = dictionaries[index];
    return dictionary == null
        ? new LongVector(values[index], nulls[index])
        : new DictionaryVector(values[index], dictionary, nulls[index]);
  }

  private void defineDictionary(List<String> entries) {
    if (dictionaries[column] == null) {
      dictionaries[column] =
          Dictionary.of(entries.stream().map(text -> new Bytes(text.getBytes(UTF_8))).toList());
    }
  }

  private void addBytes(byte[] source, int start, int end) {
    BytesVectorBuilder text = texts[column];
    if (text == null) {
      text = new BytesVectorBuilder(ROW_CAPACITY, ROW_CAPACITY * (end - start + 1));
      texts[column] = text;
    }
    text.append(source, start, end);
    column++;
  }
}
