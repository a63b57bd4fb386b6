package dev.trivet.loader;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.columnar.Bytes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Writes a Parquet file of one column, with annotations or pages that DuckDB does not write. A map
 * stands for a Thrift struct, and its keys are the field identifiers of {@code parquet.thrift}.
 */
final class SingleValueParquet {
  static final int CONVERTED_TYPE = 6;
  static final int LOGICAL_TYPE = 10;

  private static final byte[] MAGIC = "PAR1".getBytes(UTF_8);
  static final int INT32 = 1;
  private static final int FIXED_LEN_BYTE_ARRAY = 7;

  static final int PLAIN = 0;
  static final int RLE = 3;

  record Page(Map<Integer, Object> header, int rowCount, Bytes body) {
    static Page createDataPage(
        int rowCount, int encoding, int levelEncoding, int uncompressedBytes, byte[] body) {
      Map<Integer, Object> details = Map.of(1, rowCount, 2, encoding, 3, levelEncoding, 4, RLE);
      return new Page(
          Map.of(1, 0, 2, uncompressedBytes, 3, body.length, 5, details),
          rowCount,
          new Bytes(body));
    }

    static Page createDictionaryPage(int entryCount, byte[] body) {
      return new Page(
          Map.of(1, 2, 2, body.length, 3, body.length, 7, Map.of(1, entryCount, 2, PLAIN)),
          0,
          new Bytes(body));
    }
  }

  private final ByteArrayOutputStream output = new ByteArrayOutputStream();

  private SingleValueParquet() {}

  static void write(
      Path file, byte[] value, Map<Integer, Object> annotations, Map<String, String> metadata)
      throws IOException {
    int type = value.length == Integer.BYTES ? INT32 : FIXED_LEN_BYTE_ARRAY;
    Map<Integer, Object> column = new HashMap<>(annotations);
    column.putAll(Map.of(1, type, 2, value.length, 3, 0, 4, "value"));
    writePages(
        file,
        column,
        /* codec= */ 0,
        List.of(Page.createDataPage(1, PLAIN, RLE, value.length, value)),
        metadata);
  }

  /** Writes {@code pages} as the only chunk of the schema element {@code column}. */
  static void writePages(
      Path file,
      Map<Integer, Object> column,
      int codec,
      List<Page> pages,
      Map<String, String> metadata)
      throws IOException {
    SingleValueParquet writer = new SingleValueParquet();
    ByteArrayOutputStream output = writer.output;
    output.write(MAGIC);
    for (Page page : pages) {
      writer.writeValue(page.header);
      output.write(page.body.data());
    }
    int footerOffset = output.size();
    long pageOffset = MAGIC.length;
    long pageBytes = footerOffset - pageOffset;
    long rowCount = pages.stream().mapToLong(Page::rowCount).sum();
    Object type = Objects.requireNonNull(column.get(1));
    Map<Integer, Object> chunk =
        Map.of(
            1,
            type,
            2,
            List.of(0),
            3,
            List.of("value"),
            4,
            codec,
            5,
            rowCount,
            6,
            pageBytes,
            7,
            pageBytes,
            9,
            pageOffset);
    Map<Integer, Object> rowGroup =
        Map.of(1, List.of(Map.of(2, pageOffset, 3, chunk)), 2, pageBytes, 3, rowCount);
    List<?> schema = List.of(Map.of(4, "schema", 5, 1), column);
    List<?> keyValues =
        metadata.entrySet().stream()
            .map(entry -> Map.of(1, entry.getKey(), 2, entry.getValue()))
            .toList();
    writer.writeValue(Map.of(1, 1, 2, schema, 3, rowCount, 4, List.of(rowGroup), 5, keyValues));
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
