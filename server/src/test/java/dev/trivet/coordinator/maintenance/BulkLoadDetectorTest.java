package dev.trivet.coordinator.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.storage.table.BucketSet;
import dev.trivet.storage.table.StoredLoad;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BulkLoadDetectorTest {
  private static final long LARGE_ROW_COUNT = 100_000;

  private final BulkLoadDetector detector = new BulkLoadDetector();
  private final List<StoredLoad> loads = new ArrayList<>();
  private long seconds;

  @Test
  void defersMergesUntilTheLastConcurrentLoadHasEnded() {
    commitLoad(1, LARGE_ROW_COUNT);
    assertThat(observeAfter(1, 2L, 3L)).isTrue();
    assertThat(observeAfter(600, 3L)).isTrue();
    commitLoad(3, LARGE_ROW_COUNT);
    assertThat(observeAfter(1)).isTrue();
    assertThat(observeAfter(11)).isFalse();
  }

  @Test
  void ignoresSingleLoadsTinyLoadsAndMerges() {
    commitLoad(1, LARGE_ROW_COUNT);
    assertThat(observeAfter(1)).isFalse();
    commitLoad(2, 10);
    assertThat(observeAfter(1, 3L)).isFalse();
    loads.clear();
    commitLoad(4, LARGE_ROW_COUNT + 10);
    commitLoad(3, 10);
    assertThat(observeAfter(1, 5L)).isFalse();
  }

  @Test
  void endlessStreamIsMergedUntilItEnds() {
    long loadId = 0;
    do {
      commitLoad(++loadId, LARGE_ROW_COUNT);
    } while (observeAfter(1, loadId + 1));
    assertThat(loads).hasSize(261);
    loads.subList(1, loads.size()).clear();
    assertThat(observeAfter(1, loadId + 1)).isFalse();
    commitLoad(++loadId, LARGE_ROW_COUNT);
    assertThat(observeAfter(1, loadId + 1)).isFalse();
    assertThat(observeAfter(11)).isFalse();
    commitLoad(++loadId, LARGE_ROW_COUNT);
    assertThat(observeAfter(1, loadId + 1)).isTrue();
  }

  private void commitLoad(long loadId, long rowCount) {
    loads.add(new StoredLoad(loadId, rowCount, BucketSet.of(IntStream.of(0)), 1, 8 * rowCount));
  }

  private boolean observeAfter(long elapsedSeconds, Long... runningIds) {
    seconds += elapsedSeconds;
    return detector.observeTable(
        List.copyOf(loads), Set.of(runningIds), 1, TimeUnit.SECONDS.toNanos(seconds));
  }
}
