package dev.trivet.coordinator.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.storage.table.BucketSet;
import dev.trivet.storage.table.StoredLoad;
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
      rewrittenRowCount += mergeOnce(CompactionTier.SMALL, loads, insertCount + id);
      assertThat(loads).hasSizeLessThan(20);
    }
    // A row's load at least doubles with each rewrite.
    assertThat(rewrittenRowCount).isLessThan(11L * insertCount);
  }

  @Test
  void quietTableMergesItsTinyLoadsWhateverTheirRatio() {
    List<StoredLoad> loads = List.of(createLoad(1, 9000), createLoad(2, 8000), createLoad(3, 1));
    assertThat(CompactionTier.SMALL.chooseSources(loads, true)).isEqualTo(loads.subList(1, 3));
    assertThat(CompactionTier.SMALL.chooseSources(loads.subList(0, 2), true)).isEmpty();
  }

  @Test
  void dailyLoadsOfThreeYearsMergeUntilSeeksNoLongerMatter() {
    int loadCount = 1000;
    long rowsPerLoad = 500_000;
    List<StoredLoad> loads = new ArrayList<>();
    long rewrittenRowCount = 0;
    for (int id = 0; id < loadCount; id++) {
      loads.add(createLoad(id, rowsPerLoad));
      assertThat(CompactionTier.SMALL.chooseSources(loads, true)).isEmpty();
      rewrittenRowCount += mergeOnce(CompactionTier.LARGE, loads, loadCount + id);
      assertThat(loads).hasSizeLessThan(25);
    }

    assertThat(rewrittenRowCount).isLessThan(4L * loadCount * rowsPerLoad);
  }

  @Test
  void loadsWithLongColumnsAreLeftAlone() {
    List<StoredLoad> loads = Collections.nCopies(20, createLoad(1, 40_000_000));

    assertThat(CompactionTier.LARGE.chooseSources(loads, true)).isEmpty();
  }

  @Test
  void mergeOfMediumLoadsIsLimitedInSize() {
    assertThat(
            CompactionTier.SMALL.chooseSources(
                Collections.nCopies(20, createLoad(1, 200_000)), false))
        .hasSize(10);
  }

  @Test
  void loadsMergeOnlyWithThoseOfTheSameBucketUnlessTheyAreTiny() {
    List<StoredLoad> loads = new ArrayList<>();
    for (int id = 0; id < 70; id++) {
      loads.add(createLoad(id, 100_000, id % 10));
    }
    assertThat(CompactionTier.SMALL.chooseSources(loads, true)).isEmpty();

    loads.add(createLoad(70, 100_000, 6));
    assertThat(CompactionTier.SMALL.chooseSources(loads, true))
        .hasSize(8)
        .allMatch(load -> load.buckets().contains(6));

    List<StoredLoad> tiny = IntStream.range(0, 8).mapToObj(id -> createLoad(id, 1, id)).toList();
    assertThat(CompactionTier.SMALL.chooseSources(tiny, false)).isEqualTo(tiny);
  }

  /** Replaces the chosen loads, if any, with their merge, and returns its row count. */
  private static long mergeOnce(CompactionTier tier, List<StoredLoad> loads, int mergedId) {
    List<StoredLoad> sources = tier.chooseSources(loads, false);
    long rowCount = sources.stream().mapToLong(StoredLoad::rowCount).sum();
    if (loads.removeAll(sources)) {
      loads.add(createLoad(mergedId, rowCount));
    }
    return rowCount;
  }

  private static StoredLoad createLoad(long id, long rowCount) {
    return createLoad(id, rowCount, 0);
  }

  private static StoredLoad createLoad(long id, long rowCount, int bucket) {
    return new StoredLoad(id, rowCount, BucketSet.of(IntStream.of(bucket)), 1, 8 * rowCount);
  }
}
