package dev.trivet.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.execution.MemoryPool;
import dev.trivet.storage.BufferCache.ChunkKey;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BufferCacheTest {
  private static final int CHUNK_BYTES = 25_000;
  private static final int[] BLOCKS = {0, 1};

  /** Has room for three chunks. */
  private final MemoryPool pool = new MemoryPool(100_000);

  private final BufferCache cache = new BufferCache(pool.createReservation()::tryResize);

  @BeforeEach
  void fillCache() {
    pool.setReclaimer(cache::evictBytes);
    IntStream.range(0, 5).forEach(this::scanChunk);
  }

  @Test
  void repeatedScansLargerThanTheCacheKeepTheirFirstChunks() {
    for (int scan = 0; scan < 50; scan++) {
      IntStream.range(0, 5).forEach(this::scanChunk);
    }
    assertThat(listCachedLoads()).containsExactly(0, 1, 2);
  }

  @Test
  void aFrequentChunkReplacesTheLeastFrequentOne() {
    IntStream.of(0, 2, 4, 4).forEach(this::scanChunk);
    assertThat(listCachedLoads()).containsExactly(0, 2, 4);
  }

  @Test
  void oldUseCountsDecay() {
    IntStream.range(0, 3000).forEach(use -> scanChunk(use % 3));
    IntStream.range(0, 40).forEach(_ -> scanChunk(4));
    assertThat(listCachedLoads()).contains(4);
  }

  @Test
  void aQueryEvictsTheLeastFrequentChunksAtOnce() {
    scanChunk(0);
    assertThat(pool.createReservation().tryResize(50_000)).isTrue();
    assertThat(listCachedLoads()).containsExactly(0);
  }

  @Test
  void deletedLoadsReturnTheirMemory() {
    IntStream.range(0, 5).forEach(cache::removeLoad);
    assertThat(pool.getUsedBytes()).isZero();
  }

  private void scanChunk(int loadId) {
    byte[] data = new byte[CHUNK_BYTES];
    ChunkIndex index =
        ChunkIndex.create(
            ColumnReference.NONE, data, new int[] {10, CHUNK_BYTES}, PageBounds.UNKNOWN);
    if (cache.findBlocks(createKey(loadId), BLOCKS) == null) {
      cache.addBlocks(createKey(loadId), index, new ChunkBlocks(data, new int[] {0, 10}));
    }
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
