package dev.trivet.columnar;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FlagSelectorTest {
  @ParameterizedTest
  @ValueSource(doubles = {0, 0.02, 0.5, 0.98, 1})
  void listsTheFlaggedRowsWithinAnArrayOfTheRowCount(double fraction) {
    Random random = new Random(1);
    FlagSelector selector = new FlagSelector();
    for (int rowCount = 300; rowCount >= 0; rowCount--) {
      int[] flags = random.doubles(rowCount).mapToInt(draw -> draw < fraction ? 1 : 0).toArray();
      int[] expected = IntStream.range(0, rowCount).filter(row -> flags[row] == 1).toArray();

      int count = selector.compactFlags(flags, rowCount);

      assertThat(Arrays.copyOf(flags, count)).isEqualTo(expected);
    }
  }
}
