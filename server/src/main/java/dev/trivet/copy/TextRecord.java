package dev.trivet.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.columnar.HeapAccount;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.sql.SqlLimits;
import java.io.DataInput;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The unescaped fields of one record, as UTF-8 bytes. Its reader overwrites it with the next. */
public final class TextRecord {
  static final int MAX_RECORD_BYTES = 16 << 20;

  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);

  private byte[] data = new byte[256];
  private int length;
  private final int[] offsets = new int[SqlLimits.MAX_COLUMN_COUNT + 1];
  private final boolean[] nulls = new boolean[SqlLimits.MAX_COLUMN_COUNT];
  private int fieldCount;
  private long lineNumber;
  private boolean hasQuotedField;
  private boolean isFirstFieldQuoted;

  /** Returns the 1-based line on which the record starts. */
  public long getLineNumber() {
    return lineNumber;
  }

  public int getFieldCount() {
    return fieldCount;
  }

  public String getText(int field) {
    return new String(data, getStart(field), getEnd(field) - getStart(field), UTF_8);
  }

  public List<String> getTexts() {
    return IntStream.range(0, fieldCount).mapToObj(this::getText).toList();
  }

  public boolean isNull(int field) {
    return nulls[field];
  }

  /** Returns whether the field consists of the UTF-8 bytes {@code text}. */
  public boolean hasText(int field, byte[] text) {
    return Arrays.equals(data, getStart(field), getEnd(field), text, 0, text.length);
  }

  /**
   * Returns whether the record, after any blanks, starts with lower-case ASCII {@code letters}, in
   * either case.
   */
  public boolean startsWithLetters(String letters) {
    int start = 0;
    while (start < length && isBlank(data, start, start + 1)) {
      start++;
    }
    int index = 0;
    while (index < Math.min(length - start, letters.length())
        && (data[start + index] | ('a' - 'A')) == letters.charAt(index)) {
      index++;
    }
    return index == letters.length();
  }

  /** Only the file loader's readers report quotes. */
  public boolean hasQuotedField() {
    return hasQuotedField;
  }

  /** Returns whether the record starts with U+FEFF outside quotes. */
  public boolean startsWithByteOrderMark() {
    int markLength = BYTE_ORDER_MARK.length;
    return data[0] == BYTE_ORDER_MARK[0]
        && length >= markLength
        && !isFirstFieldQuoted
        && Arrays.equals(data, 0, markLength, BYTE_ORDER_MARK, 0, markLength);
  }

  /** Returns whether every field is empty or only spaces. */
  public boolean isBlank() {
    return isBlank(data, 0, length);
  }

  /** Returns whether the bytes from {@code start} up to {@code end} are all spaces or tabs. */
  public static boolean isBlank(byte[] text, int start, int end) {
    int index = start;
    while (index < end && (text[index] == ' ' || text[index] == '\t')) {
      index++;
    }
    return index == end;
  }

  public byte[] getData() {
    return data;
  }

  public int getStart(int field) {
    return offsets[field];
  }

  public int getEnd(int field) {
    return offsets[field + 1];
  }

  void reset(long newLineNumber) {
    lineNumber = newLineNumber;
    length = 0;
    fieldCount = 0;
    hasQuotedField = false;
    isFirstFieldQuoted = false;
  }

  /**
   * Resets this record, and returns its array, to which the caller writes up to {@code maxBytes}.
   */
  byte[] resetForBytes(long newLineNumber, int maxBytes) {
    reset(newLineNumber);
    if (data.length < maxBytes) {
      data = HeapAccount.growBytes(data, maxBytes);
    }
    return data;
  }

  /** Ends a field at {@code end} of that array. Returns false if there are too many fields. */
  boolean tryEndField(int end, boolean isNull) {
    if (fieldCount == nulls.length) {
      return false;
    }
    length = end;
    nulls[fieldCount++] = isNull;
    offsets[fieldCount] = end;
    return true;
  }

  void markQuotedField() {
    hasQuotedField = true;
    isFirstFieldQuoted |= fieldCount == 0;
  }

  /** Appends one byte to the current field. */
  void appendByte(int value) {
    if (length == data.length) {
      if (length >= MAX_RECORD_BYTES) {
        throw createLimitError(MAX_RECORD_BYTES + " bytes");
      }
      data = HeapAccount.growBytes(data, length * 2);
    }
    data[length++] = (byte) value;
  }

  /** Appends the next {@code count} bytes of {@code input} to the current field. */
  void appendBytes(DataInput input, int count) throws IOException {
    if (count > MAX_RECORD_BYTES - length) {
      throw createLimitError(MAX_RECORD_BYTES + " bytes");
    }
    if (length + count > data.length) {
      data = HeapAccount.growBytes(data, Math.max(length + count, 2 * data.length));
    }
    input.readFully(data, length, count);
    length += count;
  }

  void endField(boolean isNull) {
    if (!tryEndField(length, isNull)) {
      throw createLimitError(nulls.length + " fields");
    }
  }

  private TrivetException createLimitError(String limit) {
    return new TrivetException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "the record on line %d exceeds the limit of %s".formatted(lineNumber, limit));
  }
}
