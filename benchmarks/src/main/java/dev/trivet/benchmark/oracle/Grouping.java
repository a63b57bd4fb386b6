package dev.trivet.benchmark.oracle;

import dev.trivet.benchmark.siltmark.Siltmark;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a GROUP BY in an array: a cell for each combination of its keys' codes, and in each
 * cell {@code measureCount} values, of which the first is 0 unless the group exists.
 */
final class Grouping {
  /** One group: its keys as text, and where its measures are. */
  record Group(List<@Nullable String> keys, long[] sums, int offset) {
    long getMeasure(int index) {
      return sums[offset + index];
    }

    String formatCount(int index) {
      return Long.toString(getMeasure(index));
    }

    String formatMoney(int index) {
      return Variant.formatCents(getMeasure(index));
    }

    /** Returns a row of the keys, and then {@code values}. */
    List<@Nullable String> createRow(@Nullable String... values) {
      List<@Nullable String> row = new ArrayList<>(keys);
      row.addAll(Arrays.asList(values));
      return row;
    }
  }

  private final int measureCount;
  private final List<List<? extends @Nullable String>> keyValues;
  private final int[] strides;
  private final int length;

  /** {@code keyValues} has for each key its values by code. */
  Grouping(int measureCount, List<List<? extends @Nullable String>> keyValues) {
    this.measureCount = measureCount;
    this.keyValues = keyValues;
    strides = new int[keyValues.size()];
    int stride = measureCount;
    for (int key = strides.length - 1; key >= 0; key--) {
      strides[key] = stride;
      stride = Math.multiplyExact(stride, keyValues.get(key).size());
    }
    length = stride;
  }

  /** Returns the values of a nullable key, whose codes come from {@link #getNullableCode}. */
  static List<@Nullable String> prependNull(List<String> values) {
    List<@Nullable String> result = new ArrayList<>(values);
    result.addFirst(null);
    return result;
  }

  static int getNullableCode(int code) {
    return code - Siltmark.NULL;
  }

  static List<String> listNames(int count, IntFunction<String> getName) {
    return IntStream.range(0, count).mapToObj(getName).toList();
  }

  int getLength() {
    return length;
  }

  int getOffset(int first, int second) {
    return first * strides[0] + second * strides[1];
  }

  int getOffset(int first, int second, int third) {
    return getOffset(first, second) + third * strides[2];
  }

  int getOffset(int first, int second, int third, int fourth) {
    return getOffset(first, second, third) + fourth * strides[3];
  }

  int getOffset(int first, int second, int third, int fourth, int fifth) {
    return getOffset(first, second, third, fourth) + fifth * strides[4];
  }

  Stream<Group> streamGroups(long[] sums) {
    return IntStream.iterate(0, offset -> offset < length, offset -> offset + measureCount)
        .filter(offset -> sums[offset] != 0)
        .mapToObj(offset -> new Group(getKeys(offset), sums, offset));
  }

  /** Returns the groups in descending order of the measure at {@code index}. */
  Stream<Group> streamDescending(long[] sums, int index) {
    return streamGroups(sums).sorted(Comparator.comparingLong(group -> -group.getMeasure(index)));
  }

  private List<@Nullable String> getKeys(int offset) {
    List<@Nullable String> keys = new ArrayList<>(strides.length);
    for (int key = 0; key < strides.length; key++) {
      List<? extends @Nullable String> values = keyValues.get(key);
      keys.add(values.get(offset / strides[key] % values.size()));
    }
    return keys;
  }
}
