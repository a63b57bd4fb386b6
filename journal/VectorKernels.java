import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.NE;

import java.lang.management.ManagementFactory;
import java.util.Random;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/** The experiment of vector-api.md: five of the engine's loops, plain and with the Vector API. */
public final class VectorKernels {
  private static final int ROW_COUNT = 2048;
  private static final int COLD_BATCH_COUNT = 1000;
  private static final int WARM_BATCH_COUNT = 200_000;
  private static final long THRESHOLD = 1 << 19;

  private final Random random = new Random(1);
  private final long[] values = random.longs(ROW_COUNT, 0, 1 << 20).toArray();
  private final int[] slots = random.ints(ROW_COUNT, 0, 1 << 20).toArray();
  private final int[] bitmap = random.ints(1 << 15).toArray();
  private final int[] flags = random.ints(ROW_COUNT, 0, 2).toArray();
  private final int[] rows = IntStream.range(0, ROW_COUNT).toArray();
  private final int[] selection = new int[ROW_COUNT + 16];
  private final long[] output = new long[ROW_COUNT];
  private final boolean[] nulls = new boolean[ROW_COUNT];

  /** Takes a kernel's name and "plain" or "vector". Each needs a JVM of its own. */
  public static void main(String[] arguments) {
    VectorKernels data = new VectorKernels();
    IntSupplier kernel = data.findKernel(arguments[0], arguments[1].equals("vector"));
    var compiler = ManagementFactory.getCompilationMXBean();
    long startCompileMillis = compiler.getTotalCompilationTime();
    double coldNanos = measureNanos(kernel, COLD_BATCH_COUNT);
    measureNanos(kernel, WARM_BATCH_COUNT);
    double warmNanos = measureNanos(kernel, WARM_BATCH_COUNT);
    System.out.printf(
        "%s %s: cold %.1f ms, compilation %d ms, warm %.2f ns a row, checksum %d%n",
        arguments[0],
        arguments[1],
        coldNanos / 1e6,
        compiler.getTotalCompilationTime() - startCompileMillis,
        warmNanos / WARM_BATCH_COUNT / ROW_COUNT,
        kernel.getAsInt());
  }

  private static double measureNanos(IntSupplier kernel, int batchCount) {
    long startNanos = System.nanoTime();
    for (int batch = 0; batch < batchCount; batch++) {
      kernel.getAsInt();
    }
    return System.nanoTime() - startNanos;
  }

  private IntSupplier findKernel(String name, boolean isVector) {
    return switch (name) {
      case "select_less" -> isVector ? () -> new Vectors().selectLess() : this::selectLess;
      case "compact_flags" -> isVector ? () -> new Vectors().compactFlags() : this::compactFlags;
      case "test_bitmap" -> isVector ? () -> new Vectors().testBitmap() : this::testBitmap;
      case "unpack_nulls" -> isVector ? () -> new Vectors().unpackNulls() : this::unpackNulls;
      case "unpack_field" -> isVector ? () -> new Vectors().unpackField() : this::unpackField;
      default -> throw new IllegalArgumentException("unknown kernel " + name);
    };
  }

  private int selectLess() {
    int count = 0;
    for (int row = 0; row < ROW_COUNT; row++) {
      selection[count] = row;
      count += (int) ((values[row] - THRESHOLD) >>> 63);
    }
    return count;
  }

  private int compactFlags() {
    int count = 0;
    for (int row = 0; row < ROW_COUNT; row++) {
      selection[count] = row;
      count += flags[row];
    }
    return count;
  }

  private int testBitmap() {
    for (int row = 0; row < ROW_COUNT; row++) {
      selection[row] = (bitmap[slots[row] >>> 5] >>> slots[row]) & 1;
    }
    return selection[7];
  }

  private int unpackNulls() {
    for (int row = 0; row < ROW_COUNT; row++) {
      nulls[row] = (values[row] & 8) != 0;
    }
    return nulls[7] ? 1 : 0;
  }

  private int unpackField() {
    for (int row = 0; row < ROW_COUNT; row++) {
      output[row] = ((values[row] >>> 3) & 1023) + 5;
    }
    return (int) output[7];
  }

  /** A class of its own, so that a plain run never loads the Vector API. */
  private final class Vectors {
    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_512;
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_512;
    private static final VectorSpecies<Integer> HALF_INTS = IntVector.SPECIES_256;

    int selectLess() {
      int count = 0;
      for (int row = 0; row < ROW_COUNT; row += LONGS.length()) {
        VectorMask<Long> mask = LongVector.fromArray(LONGS, values, row).lt(THRESHOLD);
        IntVector candidates = IntVector.fromArray(HALF_INTS, rows, row);
        candidates.compress(mask.cast(HALF_INTS)).intoArray(selection, count);
        count += mask.trueCount();
      }
      return count;
    }

    int compactFlags() {
      int count = 0;
      for (int row = 0; row < ROW_COUNT; row += INTS.length()) {
        VectorMask<Integer> mask = IntVector.fromArray(INTS, flags, row).compare(NE, 0);
        IntVector.fromArray(INTS, rows, row).compress(mask).intoArray(selection, count);
        count += mask.trueCount();
      }
      return count;
    }

    int testBitmap() {
      for (int row = 0; row < ROW_COUNT; row += INTS.length()) {
        IntVector.fromArray(INTS, slots, row).lanewise(LSHR, 5).intoArray(selection, row);
      }
      for (int row = 0; row < ROW_COUNT; row += INTS.length()) {
        IntVector words = IntVector.fromArray(INTS, bitmap, 0, selection, row);
        words.lanewise(LSHR, IntVector.fromArray(INTS, slots, row)).and(1).intoArray(selection, row);
      }
      return selection[7];
    }

    int unpackNulls() {
      for (int row = 0; row < ROW_COUNT; row += LONGS.length()) {
        LongVector.fromArray(LONGS, values, row).and(8).compare(NE, 0).intoArray(nulls, row);
      }
      return nulls[7] ? 1 : 0;
    }

    int unpackField() {
      for (int row = 0; row < ROW_COUNT; row += LONGS.length()) {
        LongVector words = LongVector.fromArray(LONGS, values, row);
        words.lanewise(LSHR, 3).and(1023).add(5).intoArray(output, row);
      }
      return (int) output[7];
    }
  }
}
