package dev.trivet.loader;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Writes a Parquet file of one value, with annotations that DuckDB does not write. A map stands for
 * a Thrift struct, and its keys are the field identifiers of {@code parquet.thrift}.
 */
final class SingleValueParquet {
  static final int CONVERTED_TYPE = 6;
  static final int LOGICAL_TYPE = 10;

  private static final byte[] MAGIC = "PAR1".getBytes(UTF_8);
  private static final int INT32 = 1;
  private static final int FIXED_LEN_BYTE_ARRAY = 7;

  private final ByteArrayOutputStream output = new ByteArrayOutputStream();

  private SingleValueParquet() {}

  static void write(
      Path file, byte[] value, Map<Integer, Object> annotations, Map<String, String> metadata)
      throws IOException {
    SingleValueParquet writer = new SingleValueParquet();
    ByteArrayOutputStream output = writer.output;
    output.write(MAGIC);
    Map<Integer, Object> dataPageHeader = Map.of(1, 1, 2, 0, 3, 3, 4, 3);
    writer.writeValue(Map.of(1, 0, 2, value.length, 3, value.length, 5, dataPageHeader));
    output.write(value);

    int footerOffset = output.size();
    long pageOffset = MAGIC.length;
    long pageBytes = footerOffset - pageOffset;
    int type = value.length == Integer.BYTES ? INT32 : FIXED_LEN_BYTE_ARRAY;
    Map<Integer, Object> column = new HashMap<>(annotations);
    column.putAll(Map.of(1, type, 2, value.length, 3, 0, 4, "value"));
    Map<Integer, Object> chunk =
        Map.of(
            1,
            type,
            2,
            List.of(0),
            3,
            List.of("value"),
            4,
            0,
            5,
            1L,
            6,
            pageBytes,
            7,
            pageBytes,
            9,
            pageOffset);
    Map<Integer, Object> rowGroup =
        Map.of(1, List.of(Map.of(2, pageOffset, 3, chunk)), 2, pageBytes, 3, 1L);
    List<?> schema = List.of(Map.of(4, "schema", 5, 1), column);
    List<?> keyValues =
        metadata.entrySet().stream()
            .map(entry -> Map.of(1, entry.getKey(), 2, entry.getValue()))
            .toList();
    writer.writeValue(Map.of(1, 1, 2, schema, 3, 1L, 4, List.of(rowGroup), 5, keyValues));
    int footerBytes = output.size() - footerOffset;
    output.write(
        ByteBuffer.allocate(Integer.BYTES).putInt(Integer.reverseBytes(footerBytes)).array());
    output.write(MAGIC);
    Files.write(file, output.toByteArray());
  }

  /** Writes Thrift's compact protocol, in which a field's header holds a boolean's value. */
  private void writeValue(Object value) {
    switch (value) {
      case Number number -> writeVarint(2 * number.longValue());
      case String text -> {
        writeVarint(text.length());
        output.writeBytes(text.getBytes(UTF_8));
      }
      case List<?> list -> {
        output.write((list.size() << 4) | getTypeCode(list.isEmpty() ? Map.of() : list.getFirst()));
        list.forEach(this::writeValue);
      }
      case Map<?, ?> struct -> {
        new TreeMap<Object, Object>(struct)
            .forEach(
                (fieldId, field) -> {
                  output.write(getTypeCode(field));
                  writeValue(fieldId);
                  writeValue(field);
                });
        output.write(0);
      }
      default -> {}
    }
  }

  private void writeVarint(long value) {
    long remainder = value;
    for (; remainder > 0x7F; remainder >>>= 7) {
      output.write((int) (remainder | 0x80));
    }
    output.write((int) remainder);
  }

  private static int getTypeCode(Object value) {
    return switch (value) {
      case Boolean flag -> flag ? 1 : 2;
      case Integer _ -> 5;
      case Long _ -> 6;
      case String _ -> 8;
      case List<?> _ -> 9;
      default -> 12;
    };
  }
}
