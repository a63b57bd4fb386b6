package dev.trivet.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PreemptibleSortTest {
  private static final int VALUE_COUNT = 3_000_000;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 1000, Long.MAX_VALUE})
  void sortsExactlyItsRange(long distinctCount) {
    long[] values =
        new Random(1).longs(VALUE_COUNT, 0, distinctCount).map(x -> Long.MAX_VALUE - x).toArray();
    long[] expected = values.clone();
    Arrays.sort(expected, 5, VALUE_COUNT - 5);

    PreemptibleSort.sortLongs(values, 5, VALUE_COUNT - 5);

    assertThat(Arrays.mismatch(values, expected)).isNegative();
  }

  @Test
  void stopsWhenItsThreadIsInterrupted() {
    long[] values = new Random(1).longs(VALUE_COUNT).toArray();
    Thread.currentThread().interrupt();
    try {
      assertThatThrownBy(() -> PreemptibleSort.sortLongs(values, 0, VALUE_COUNT))
          .hasMessageStartingWith("canceling statement");
    } finally {
      Thread.interrupted();
    }
  }
}
