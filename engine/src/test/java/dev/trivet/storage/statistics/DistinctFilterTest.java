package dev.trivet.storage.statistics;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.apache.datasketches.hll.HllSketch;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DistinctFilterTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 100, 3000, 50_000, Long.MAX_VALUE})
  void sketchEqualsOneThatHasSeenEveryValue(long valueBound) {
    SplittableRandom random = new SplittableRandom(valueBound);
    HllSketch expected = DistinctCount.createSketch();
    DistinctFilter filter = new DistinctFilter(DistinctCount.createSketch());
    for (int batch = 0; batch < 20; batch++) {
      long[] values = random.longs(random.nextInt(1, 30_000), 0, valueBound).toArray();
      boolean[] nulls = new boolean[values.length];
      for (int row = 0; row < values.length; row++) {
        nulls[row] = batch % 2 == 0 && random.nextBoolean();
        if (nulls[row]) {
          values[row] = random.nextLong();
        } else {
          expected.update(values[row]);
        }
      }
      filter.addValues(values, batch % 2 == 0 ? nulls : null, values.length);
    }
    assertThat(filter.buildCount()).isEqualTo(DistinctCount.of(expected));
  }
}
