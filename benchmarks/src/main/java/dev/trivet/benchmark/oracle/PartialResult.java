package dev.trivet.benchmark.oracle;

import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongBinaryOperator;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** The named aggregates of all variants over some rows. One thread at a time may use it. */
public final class PartialResult {
  private final Map<String, long[]> sums = new TreeMap<>();
  private final Map<String, long[]> maxima = new TreeMap<>();
  private final Map<String, TopRows> topRows = new TreeMap<>();

  /** Returns values that start at 0, and merge by addition. */
  long[] getSums(String name, int length) {
    return sums.computeIfAbsent(name, _ -> new long[length]);
  }

  /** Returns values that start at 0, and merge by their maximum. */
  long[] getMaxima(String name, int length) {
    return maxima.computeIfAbsent(name, _ -> new long[length]);
  }

  TopRows getTopRows(String name, int limit) {
    return topRows.computeIfAbsent(name, _ -> new TopRows(limit));
  }

  /** Adds the aggregates of other rows. {@code other} does not change. */
  public void addResult(PartialResult other) {
    other.sums.forEach((name, values) -> combine(getSums(name, values.length), values, Long::sum));
    other.maxima.forEach(
        (name, values) -> combine(getMaxima(name, values.length), values, Math::max));
    other.topRows.forEach(
        (name, rows) -> rows.listRows().forEach(getTopRows(name, rows.getLimit())::addRow));
  }

  /** Returns a compressed form with a checksum. Equal results have equal bytes. */
  public byte[] encodeBytes() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (DataOutputStream output =
        new DataOutputStream(new BufferedOutputStream(new GZIPOutputStream(bytes)))) {
      for (Map<String, long[]> arrays : List.of(sums, maxima)) {
        output.writeInt(arrays.size());
        for (Map.Entry<String, long[]> entry : arrays.entrySet()) {
          output.writeUTF(entry.getKey());
          writeArray(output, entry.getValue());
        }
      }
      output.writeInt(topRows.size());
      for (Map.Entry<String, TopRows> entry : topRows.entrySet()) {
        List<long[]> rows = entry.getValue().listRows();
        output.writeUTF(entry.getKey());
        output.writeInt(entry.getValue().getLimit());
        output.writeInt(rows.size());
        for (long[] row : rows) {
          writeArray(output, row);
        }
      }
    }
    return bytes.toByteArray();
  }

  /** Reads the result of {@link #encodeBytes}, and throws if it is damaged. */
  public static PartialResult decodeBytes(byte[] bytes) throws IOException {
    DataInputStream input;
    try (InputStream decompressed = new GZIPInputStream(new ByteArrayInputStream(bytes))) {
      input = new DataInputStream(new ByteArrayInputStream(decompressed.readAllBytes()));
    }
    PartialResult result = new PartialResult();
    for (Map<String, long[]> arrays : List.of(result.sums, result.maxima)) {
      for (int count = input.readInt(); count > 0; count--) {
        arrays.put(input.readUTF(), readArray(input));
      }
    }
    for (int count = input.readInt(); count > 0; count--) {
      TopRows rows = result.getTopRows(input.readUTF(), input.readInt());
      for (int rowCount = input.readInt(); rowCount > 0; rowCount--) {
        rows.addRow(readArray(input));
      }
    }
    return result;
  }

  private static void combine(long[] target, long[] values, LongBinaryOperator operator) {
    for (int index = 0; index < values.length; index++) {
      target[index] = operator.applyAsLong(target[index], values[index]);
    }
  }

  /** Writes seven bits to a byte, since most values are small. */
  private static void writeArray(DataOutputStream output, long[] values) throws IOException {
    output.writeInt(values.length);
    for (long value : values) {
      long rest = value;
      for (; rest >>> 7 != 0; rest >>>= 7) {
        output.write((int) rest | 0x80);
      }
      output.write((int) rest);
    }
  }

  private static long[] readArray(DataInputStream input) throws IOException {
    long[] values = new long[input.readInt()];
    for (int index = 0; index < values.length; index++) {
      int next = 0x80;
      for (int shift = 0; next >= 0x80; shift += 7) {
        next = input.readUnsignedByte();
        values[index] |= (next & 0x7fL) << shift;
      }
    }
    return values;
  }
}
