package dev.trivet.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.execution.MemoryPool;
import dev.trivet.io.ManualClock;
import dev.trivet.storage.BufferCache.ChunkKey;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BufferCacheTest {
  private static final int CHUNK_BYTES = 25_000;
  private static final int[] BLOCKS = {0, 1};

  private final ManualClock clock = new ManualClock();

  /** Has room for three chunks. */
  private final MemoryPool pool = new MemoryPool(100_000);

  private final BufferCache cache = new BufferCache(clock, pool.createReservation()::tryResize);

  @BeforeEach
  void fillCache() {
    pool.setReclaimer(cache::evictBytes);
    IntStream.range(0, 5).forEach(this::addChunk);
  }

  @Test
  void aScanLargerThanTheCacheKeepsItsFirstChunks() {
    assertThat(listCachedLoads()).containsExactly(0, 1, 2);
  }

  @Test
  void aNewChunkReplacesOneThatHasBeenIdle() {
    clock.advance(Duration.ofMinutes(5));
    cache.findBlocks(createKey(0), BLOCKS);
    addChunk(4);
    assertThat(listCachedLoads()).containsExactly(0, 2, 4);
  }

  @Test
  void aQueryEvictsTheLeastRecentlyUsedChunksAtOnce() {
    cache.findBlocks(createKey(0), BLOCKS);
    assertThat(pool.createReservation().tryResize(50_000)).isTrue();
    assertThat(listCachedLoads()).containsExactly(0);
  }

  @Test
  void deletedLoadsReturnTheirMemory() {
    IntStream.range(0, 5).forEach(cache::removeLoad);
    assertThat(pool.getUsedBytes()).isZero();
  }

  private void addChunk(int loadId) {
    byte[] data = new byte[CHUNK_BYTES];
    ChunkIndex index =
        ChunkIndex.create(
            ColumnReference.NONE, data, 0, new int[] {10, CHUNK_BYTES}, PageBounds.UNKNOWN);
    cache.addBlocks(createKey(loadId), index, BLOCKS, data, 0);
  }

  private List<Integer> listCachedLoads() {
    return IntStream.range(0, 5)
        .filter(loadId -> cache.findBlocks(createKey(loadId), BLOCKS) != null)
        .boxed()
        .toList();
  }

  private static ChunkKey createKey(int loadId) {
    return new ChunkKey(loadId, 0, 0, 0);
  }
}
