package dev.trivet.coordinator.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.storage.BucketSet;
import dev.trivet.storage.StoredLoad;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CompactorTest {
  @Test
  void streamOfInsertsLeavesFewLoadsAndRewritesEachRowFewTimes() {
    int insertCount = 2000;
    List<StoredLoad> loads = new ArrayList<>();
    long rewrittenRowCount = 0;
    for (int id = 0; id < insertCount; id++) {
      loads.add(createLoad(id, 1));
      List<StoredLoad> sources = Compactor.chooseSources(loads);
      if (loads.removeAll(sources)) {
        long rowCount = sources.stream().mapToLong(StoredLoad::rowCount).sum();
        loads.add(createLoad(insertCount + id, rowCount));
        rewrittenRowCount += rowCount;
      }
      assertThat(loads).hasSizeLessThan(20);
    }
    // A row's load at least doubles with each rewrite.
    assertThat(rewrittenRowCount).isLessThan(11L * insertCount);
  }

  @Test
  void quietTableMergesItsTinyLoadsWhateverTheirRatio() {
    List<StoredLoad> loads = List.of(createLoad(1, 9000), createLoad(2, 8000), createLoad(3, 1));
    assertThat(Compactor.chooseQuietSources(loads)).isEqualTo(loads.subList(1, 3));
    assertThat(Compactor.chooseQuietSources(loads.subList(0, 2))).isEmpty();
  }

  @Test
  void largeLoadsAreLeftAlone() {
    assertThat(Compactor.chooseSources(Collections.nCopies(20, createLoad(1, 300_000)))).isEmpty();
  }

  @Test
  void mergeOfMediumLoadsIsLimitedInSize() {
    assertThat(Compactor.chooseSources(Collections.nCopies(20, createLoad(1, 200_000))))
        .hasSize(10);
  }

  private static StoredLoad createLoad(long id, long rowCount) {
    return new StoredLoad(id, rowCount, BucketSet.of(IntStream.of(0)), 1, 8 * rowCount);
  }
}
