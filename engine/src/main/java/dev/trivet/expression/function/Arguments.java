package dev.trivet.expression.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.columnar.ArrayReader;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Decimals;
import dev.trivet.columnar.HeapAccount;
import dev.trivet.columnar.Interval;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.expression.datetime.TimeZones;
import dev.trivet.expression.text.TextFormat;
import dev.trivet.expression.value.Strings;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A cursor over the argument vectors of a call. */
public final class Arguments {
  private static final int MIN_ACCOUNTED_BYTES = 4096;

  /** A string's charge also stands for the result or the parsed pattern that is made from it. */
  private static final long COPIES_PER_STRING = 3;

  private final DataType[] types;
  private final boolean[] constant;
  private final Vector[] vectors;
  private final @Nullable String[] parsedTexts;
  private final @Nullable Object[] parsedValues;
  private int row;

  public Arguments(List<Expression> expressions) {
    int count = expressions.size();
    types = expressions.stream().map(Expression::type).toArray(DataType[]::new);
    constant = new boolean[count];
    for (int index = 0; index < count; index++) {
      constant[index] = expressions.get(index) instanceof Constant;
    }
    vectors = new Vector[count];
    parsedTexts = new String[count];
    parsedValues = new Object[count];
  }

  public void setVector(int index, Vector vector) {
    vectors[index] = vector;
  }

  public void setRow(int newRow) {
    row = newRow;
  }

  public int getRow() {
    return row;
  }

  int getCount() {
    return vectors.length;
  }

  DataType getType(int index) {
    return types[index];
  }

  public Vector getVector(int index) {
    return vectors[index];
  }

  public boolean isNull(int index) {
    return vectors[index].isNull(row);
  }

  public boolean hasNull() {
    for (Vector vector : vectors) {
      if (vector.isNull(row)) {
        return true;
      }
    }
    return false;
  }

  public long getLong(int index) {
    return ((LongVector) vectors[index]).values()[row];
  }

  int getInt(int index) {
    return (int) getLong(index);
  }

  public double getDouble(int index) {
    return Double.longBitsToDouble(getLong(index));
  }

  public BigDecimal getDecimal(int index) {
    return Decimals.read(types[index], vectors[index], row);
  }

  Interval getInterval(int index) {
    return Interval.read((ByteStringVector) vectors[index], row);
  }

  /** Returns a cursor over a non-NULL array. */
  public ArrayReader readArray(int index) {
    ArrayReader reader = new ArrayReader(types[index], vectors[index], row);
    Strings.chargeLongOperation(reader.getRemainingBytes());
    return reader;
  }

  public byte[] getBytes(int index) {
    return ((ByteStringVector) vectors[index]).copyValue(row);
  }

  public String getString(int index) {
    ByteStringVector strings = (ByteStringVector) vectors[index];
    int start = strings.getStart(row);
    int length = strings.getEnd(row) - start;
    Strings.chargeLongOperation(length);
    return length < MIN_ACCOUNTED_BYTES
        ? new String(strings.data(), start, length, UTF_8)
        : HeapAccount.allocateObject(
            COPIES_PER_STRING * length, () -> new String(strings.data(), start, length, UTF_8));
  }

  /** Returns an optional string argument. */
  String getString(int index, String defaultValue) {
    return index < getCount() ? getString(index) : defaultValue;
  }

  /** Returns the text output of an argument of any type. */
  public String formatValue(int index, ZoneId zone) {
    return new TextFormat(types[index], zone).format(vectors[index], row);
  }

  /** Returns the time zone that the last argument names. */
  ZoneId getZone() {
    return getParsed(getCount() - 1, TimeZones::parse);
  }

  /** Applies {@code parser} to a string argument, unless it equals that of the previous call. */
  <T> T getParsed(int index, Function<String, T> parser) {
    return getParsed(index, index, parser);
  }

  /** Like the two-argument form, if {@code parser} also reads the argument {@code optionIndex}. */
  @SuppressWarnings("unchecked") // A function always parses one argument with the same parser.
  <T> T getParsed(int index, int optionIndex, Function<String, T> parser) {
    Object parsed = parsedValues[index];
    boolean reusable =
        parsed != null
            && (optionIndex == index || optionIndex >= getCount() || constant[optionIndex]);
    if (!reusable || !constant[index]) {
      String text = getString(index);
      if (!reusable || !text.equals(parsedTexts[index])) {
        parsed = parser.apply(text);
        parsedValues[index] = parsed;
        parsedTexts[index] = text;
      }
    }
    // Applying a template or a pattern takes at least one pass over it.
    Strings.chargeLongOperation(Objects.requireNonNull(parsedTexts[index]).length());
    return (T) Objects.requireNonNull(parsed);
  }
}
