package dev.trivet.columnar.encoding;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.Bytes;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Seeded columns with the distributions and extremes that the encodings treat differently. */
public final class RandomColumns {
  private static final long[] EXTREMES = {Long.MIN_VALUE, Long.MAX_VALUE, 0, -1, 1};
  private static final double[] NULL_SHARES = {0, 0, 0, 0.001, 0.3, 0.99, 1};
  private static final String[] WORDS = {"furious", "deposit", "crème", "pending", "theodolite"};

  private RandomColumns() {}

  public static LongVector createLongs(SplittableRandom random, int rowCount) {
    int shape = random.nextInt(8);
    int shift = random.nextInt(64);
    long base = random.nextBoolean() ? 0 : random.nextLong();
    long factor = random.nextBoolean() ? 1 : random.nextLong(-1_000_000, 1_000_000);
    long[] values = new long[rowCount];
    long value = 0;
    for (int row = 0; row < rowCount; row++) {
      value =
          switch (shape) {
            case 0 -> random.nextLong() >> shift;
            case 1 -> value + (random.nextLong() >>> shift);
            case 2 -> random.nextInt(10) == 0 ? random.nextLong() >>> shift : value;
            case 3 -> EXTREMES[random.nextInt(EXTREMES.length)];
            case 4 -> random.nextInt(100) == 0 ? random.nextLong() : 7;
            case 5 -> random.nextLong() >>> random.nextInt(64);
            case 6 -> Math.round(Math.pow(20_000, random.nextDouble())) * 1_000_003 % 99_991;
            default -> row;
          };
      values[row] = base + value * factor;
    }
    return new LongVector(values, createNulls(random, rowCount));
  }

  public static BytesVector createStrings(SplittableRandom random, int rowCount) {
    int shape = random.nextInt(8);
    boolean[] nulls = createNulls(random, rowCount);
    BytesVectorBuilder builder = new BytesVectorBuilder();
    int runLength = random.nextInt(3) == 0 ? 10 : 1;
    byte[] value = null;
    for (int row = 0; row < rowCount; row++) {
      if (nulls != null && nulls[row]) {
        builder.appendNull();
      } else {
        value =
            value == null || random.nextInt(runLength) == 0 ? createString(random, shape) : value;
        builder.append(value);
      }
    }
    return builder.build();
  }

  /** Returns the first {@code rowCount} values as Long, Bytes or null. */
  public static List<Object> toValues(Vector vector, int rowCount) {
    List<Object> values = new ArrayList<>();
    for (int row = 0; row < rowCount; row++) {
      values.add(getValue(vector, row));
    }
    return values;
  }

  public static Object getValue(Vector vector, int row) {
    if (vector.isNull(row)) {
      return null;
    }
    return switch (vector) {
      case LongVector longs -> longs.values()[row];
      case ByteStringVector strings -> new Bytes(strings.copyValue(row));
    };
  }

  private static byte[] createString(SplittableRandom random, int shape) {
    if (shape == 0) {
      byte[] bytes = new byte[random.nextInt(24)];
      random.nextBytes(bytes);
      return bytes;
    }
    String text =
        switch (shape) {
          case 1 -> "";
          case 2 -> WORDS[random.nextInt(WORDS.length)];
          case 3 -> Long.toHexString(random.nextLong() >>> 20);
          case 4 -> "a".repeat(random.nextInt(40));
          case 5 -> "ID-%010X".formatted(random.nextLong() >>> 24);
          case 6 -> "%016x/%08x".formatted(random.nextLong(), random.nextInt());
          default -> WORDS[random.nextInt(5)] + WORDS[random.nextInt(5)] + random.nextInt(9999);
        };
    return text.getBytes(UTF_8);
  }

  private static boolean[] createNulls(SplittableRandom random, int rowCount) {
    double share = NULL_SHARES[random.nextInt(NULL_SHARES.length)];
    boolean[] nulls = new boolean[rowCount];
    for (int row = 0; row < rowCount; row++) {
      nulls[row] = random.nextDouble() < share;
    }
    return share == 0 ? null : nulls;
  }
}
