package dev.trivet.expression.function;

import static dev.trivet.columnar.DataType.INTEGER;
import static dev.trivet.columnar.DataType.TEXT;
import static dev.trivet.columnar.DataType.UNKNOWN;
import static dev.trivet.expression.function.Overload.ANY_ARRAY;
import static dev.trivet.expression.function.Overload.Trait.INFALLIBLE;
import static dev.trivet.expression.function.Overload.Trait.VARIADIC;
import static dev.trivet.expression.function.Overload.Trait.ZONED;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.columnar.ArrayEncoding;
import dev.trivet.columnar.ArrayReader;
import dev.trivet.columnar.ArrayWriter;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Keys;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.expression.text.TextFormat;
import dev.trivet.io.cpu.TimeSlice;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The functions of arrays. {@code ArrayResolver} gives their arguments matching element types. */
public final class ArrayFunctions {
  /** {@code ARRAY[...]} of one or more arguments of one type. */
  public static final String CONSTRUCTOR = "construct_array";

  private ArrayFunctions() {}

  static void register(FunctionRegistry registry) {
    registerAccessors(registry);
    registry
        .define(CONSTRUCTOR, ANY_ARRAY, UNKNOWN)
        .withTraits(INFALLIBLE, VARIADIC)
        .acceptNulls()
        .withResultType(arguments -> DataType.arrayOf(arguments.getFirst().type()))
        .computeRow(ArrayFunctions::constructArray);
    registry
        .define("array_cat", ANY_ARRAY, ANY_ARRAY, ANY_ARRAY)
        .withTraits(INFALLIBLE)
        .acceptNulls()
        .withResultType(arguments -> arguments.getFirst().type().withoutModifiers())
        .computeRow(ArrayFunctions::concatenateArrays);
    registry
        .define("array_remove", ANY_ARRAY, ANY_ARRAY, UNKNOWN)
        .withTraits(INFALLIBLE)
        .acceptNulls()
        .withResultType(arguments -> arguments.getFirst().type())
        .computeRow(ArrayFunctions::removeElements);
    registry
        .define("array_position", INTEGER, ANY_ARRAY, UNKNOWN)
        .withTraits(INFALLIBLE)
        .acceptNulls()
        .computeObject(ArrayFunctions::findPosition);
    registry
        .define("array_to_string", TEXT, ANY_ARRAY, TEXT, TEXT)
        .withTraits(ZONED)
        .withOptional(1)
        .acceptNulls()
        .computeRow(ArrayFunctions::joinElements);
    registry
        .define("string_to_array", DataType.arrayOf(TEXT), TEXT, TEXT, TEXT)
        .withOptional(1)
        .acceptNulls()
        .computeRow(ArrayFunctions::splitString);
  }

  private static void registerAccessors(FunctionRegistry registry) {
    registry
        .define("array_subscript", UNKNOWN, ANY_ARRAY, INTEGER)
        .withTraits(INFALLIBLE)
        .withResultType(arguments -> arguments.getFirst().type().getElementType())
        .computeRow(ArrayFunctions::selectElement);
    registry
        .define("cardinality", INTEGER, ANY_ARRAY)
        .withTraits(INFALLIBLE)
        .computeLong(ArrayFunctions::countElements);
    registry
        .define("array_length array_upper", INTEGER, ANY_ARRAY, INTEGER)
        .withTraits(INFALLIBLE)
        .computeObject(row -> hasDimension(row) ? countElements(row) : null);
    registry
        .define("array_lower", INTEGER, ANY_ARRAY, INTEGER)
        .withTraits(INFALLIBLE)
        .computeObject(row -> hasDimension(row) ? 1L : null);
    registry
        .define("array_ndims", INTEGER, ANY_ARRAY)
        .withTraits(INFALLIBLE)
        .computeObject(row -> row.readArray(0).hasNext() ? 1L : null);
  }

  /** An empty array has no dimension. */
  private static boolean hasDimension(Arguments row) {
    return row.getLong(1) == 1 && row.readArray(0).hasNext();
  }

  private static long countElements(Arguments row) {
    return row.readArray(0).skipElements(Integer.MAX_VALUE);
  }

  private static void constructArray(Arguments row, DataType type, VectorBuilder output) {
    ArrayWriter writer = ArrayWriter.startRow(output);
    for (int index = 0; index < row.getCount(); index++) {
      writer.writeElement(row.getVector(index), row.getRow());
    }
  }

  private static void selectElement(Arguments row, DataType type, VectorBuilder output) {
    ArrayReader reader = row.readArray(0);
    int subscript = row.getInt(1);
    if (subscript > 0 && reader.skipElements(subscript - 1) == subscript - 1 && reader.hasNext()) {
      reader.appendElement(output);
    } else {
      output.appendNull();
    }
  }

  private static void concatenateArrays(Arguments row, DataType type, VectorBuilder output) {
    if (row.isNull(0) && row.isNull(1)) {
      output.appendNull();
      return;
    }
    ArrayWriter writer = ArrayWriter.startRow(output);
    writer.writeArray((ByteStringVector) row.getVector(0), row.getRow());
    writer.writeArray((ByteStringVector) row.getVector(1), row.getRow());
  }

  private static void removeElements(Arguments row, DataType type, VectorBuilder output) {
    if (row.isNull(0)) {
      output.appendNull();
      return;
    }
    ArrayWriter writer = ArrayWriter.startRow(output);
    for (ArrayReader reader = row.readArray(0); reader.hasNext(); ) {
      Vector element = reader.readElement();
      if (!matchesElement(row, element)) {
        writer.writeElement(element, 0);
      }
    }
  }

  private static @Nullable Long findPosition(Arguments row) {
    if (row.isNull(0)) {
      return null;
    }
    ArrayReader reader = row.readArray(0);
    for (long position = 1; reader.hasNext(); position++) {
      if (matchesElement(row, reader.readElement())) {
        return position;
      }
    }
    return null;
  }

  /** Returns whether the second argument is not distinct from the only row of {@code element}. */
  private static boolean matchesElement(Arguments row, Vector element) {
    if (row.isNull(1) || element.isNull(0)) {
      return row.isNull(1) && element.isNull(0);
    }
    return Keys.compare(row.getType(1), element, 0, row.getVector(1), row.getRow()) == 0;
  }

  /** Omits NULL elements, unless a third argument before the time zone gives their text. */
  private static void joinElements(Arguments row, DataType type, VectorBuilder output) {
    if (row.isNull(0) || row.isNull(1)) {
      output.appendNull();
      return;
    }
    TextFormat format = new TextFormat(row.getType(0).getElementType(), row.getZone());
    byte[] nullText = row.getCount() > 3 && !row.isNull(2) ? row.getBytes(2) : null;
    byte[] delimiter = row.getBytes(1);
    BytesVectorBuilder strings = (BytesVectorBuilder) output;
    strings.append(delimiter, 0, 0);
    int delimiterLength = 0;
    for (ArrayReader reader = row.readArray(0); reader.hasNext(); ) {
      TimeSlice.checkpoint();
      Vector element = reader.readElement();
      byte[] text = element.isNull(0) ? nullText : format.formatBytes(element, 0);
      if (text != null) {
        strings.extendLastRow(delimiter, 0, delimiterLength);
        strings.extendLastRow(text, 0, text.length);
        ArrayEncoding.checkSize(strings);
        delimiterLength = delimiter.length;
      }
    }
  }

  private static void splitString(Arguments row, DataType type, VectorBuilder output) {
    if (row.isNull(0)) {
      output.appendNull();
      return;
    }
    String nullText = row.getCount() > 2 && !row.isNull(2) ? row.getString(2) : null;
    ArrayWriter writer = ArrayWriter.startRow(output);
    splitText(
        row.getString(0),
        row.isNull(1) ? null : row.getString(1),
        field -> {
          TimeSlice.checkpoint();
          if (field.equals(nullText)) {
            writer.writeNull();
          } else {
            byte[] bytes = field.getBytes(UTF_8);
            writer.writeBytes(bytes, 0, bytes.length);
          }
        });
  }

  /** A null {@code delimiter} separates all characters, and an empty one none. */
  private static void splitText(
      String text, @Nullable String delimiter, Consumer<String> consumer) {
    if (delimiter == null) {
      text.codePoints().mapToObj(Character::toString).forEach(consumer);
    } else if (!text.isEmpty()) {
      int start = 0;
      for (int end; !delimiter.isEmpty() && (end = text.indexOf(delimiter, start)) >= 0; ) {
        consumer.accept(text.substring(start, end));
        start = end + delimiter.length();
      }
      consumer.accept(text.substring(start));
    }
  }
}
