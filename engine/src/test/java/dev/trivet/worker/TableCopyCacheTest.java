package dev.trivet.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.execution.MemoryPool;
import dev.trivet.storage.table.TableVersion;
import java.util.List;
import org.junit.jupiter.api.Test;

class TableCopyCacheTest {
  /** The cache holds two copies of {@link #COPY}'s size. */
  private static final long POOL_BYTES = 64_000_000;

  private static final byte[] COPY = new byte[400_000];

  private final MemoryPool pool = new MemoryPool(POOL_BYTES);
  private final TableCopyCache cache = new TableCopyCache(pool);

  @Test
  void evictsTheLeastRecentlyUsedCopy() {
    assertThat(cache.tryAddCopy(createTable(1), COPY)).isTrue();
    assertThat(cache.tryAddCopy(createTable(2), COPY)).isTrue();
    assertThat(cache.findCopy(createTable(1))).isSameAs(COPY);
    assertThat(cache.tryAddCopy(createTable(3), COPY)).isTrue();
    assertThat(cache.findCopy(createTable(2))).isNull();
    assertThat(cache.findCopy(createTable(1))).isSameAs(COPY);
    assertThat(pool.getUsedBytes()).isBetween(2L * COPY.length, POOL_BYTES / 64);
  }

  @Test
  void refusesACopyWhileThePoolIsFull() {
    assertThat(pool.createReservation().tryResize(MemoryPool.getSpillableBytes(POOL_BYTES)))
        .isTrue();
    assertThat(cache.tryAddCopy(createTable(1), COPY)).isFalse();
    assertThat(cache.getUsedBytes()).isZero();
  }

  private static TableVersion createTable(long tableId) {
    return new TableVersion(tableId, "t", List.of(), List.of(), List.of(), 1);
  }
}
