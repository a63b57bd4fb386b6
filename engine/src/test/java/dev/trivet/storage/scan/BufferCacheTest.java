package dev.trivet.storage.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.columnar.encoding.ByteOutput;
import dev.trivet.columnar.encoding.ChunkDecoder;
import dev.trivet.columnar.encoding.ChunkEncoder;
import dev.trivet.columnar.encoding.PackedPage;
import dev.trivet.execution.MemoryPool;
import dev.trivet.storage.format.ChunkBlocks;
import dev.trivet.storage.format.ChunkIndex;
import dev.trivet.storage.format.ColumnReference;
import dev.trivet.storage.format.PageBounds;
import dev.trivet.storage.scan.BufferCache.ChunkKey;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BufferCacheTest {
  private static final int CHUNK_BYTES = 25_000;
  private static final int[] BLOCKS = {0, 1};

  /** Has 80,000 bytes for the cache, which is room for three chunks. */
  private final MemoryPool pool = new MemoryPool(84_211);

  private final BufferCache cache = new BufferCache(pool::tryResizeCache);

  @BeforeEach
  void fillCache() {
    pool.setReclaimer(cache::evictBytes);
    pool.setOptionalReclaimer(cache::evictPackedBytes);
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

  @Test
  void packedPagesNeverEvictBlocks() {
    IntStream.range(0, 40).forEach(_ -> assertThat(packChunk(0)).isFalse());
    assertThat(listCachedLoads()).containsExactly(0, 1, 2);
  }

  @Test
  void blocksAndQueriesEvictEvenTheMostUsedPackedPagesFirst() {
    cache.removeLoad(2);
    IntStream.range(0, 5).forEach(_ -> assertThat(packChunk(0)).isTrue());
    PackedChunk heldByScan = findPackedChunk(0);
    try (var reservation = pool.createReservation()) {
      assertThat(reservation.tryResize(20_000)).isTrue();
      assertThat(heldByScan.findPage(0)).isNull();
      assertThat(listCachedLoads()).containsExactly(0, 1);
    }
    assertThat(packChunk(0)).isTrue();
    heldByScan = findPackedChunk(0);
    scanChunk(4);
    assertThat(heldByScan.findPage(0)).isNull();
    assertThat(listCachedLoads()).containsExactly(0, 1, 4);
  }

  /** Bug 1281. Two chunks and a packed page leave about 13,000 bytes free. */
  @Test
  void optionalMemoryEvictsPackedPagesButNoBlocks() {
    cache.removeLoad(2);
    assertThat(packChunk(0)).isTrue();
    PackedChunk heldByScan = findPackedChunk(0);
    var reservation = pool.createGrant(Long.MAX_VALUE).createReservation();
    assertThat(reservation.tryResizeOptional(40_000)).as("over half of the pool").isFalse();
    assertThat(heldByScan.findPage(0)).isNotNull();
    assertThat(reservation.tryResizeOptional(20_000)).isTrue();
    assertThat(heldByScan.findPage(0)).isNull();
    assertThat(reservation.tryResizeOptional(32_000)).isFalse();
    assertThat(listCachedLoads()).containsExactly(0, 1);
  }

  @Test
  void packedPagesReplaceOnlyLessUsedOnes() {
    cache.removeLoad(2);
    assertThat(packChunk(0)).isTrue();
    assertThat(packChunk(1)).isFalse();
    IntStream.range(0, 10).forEach(_ -> scanChunk(1));
    assertThat(packChunk(1)).isTrue();
    assertThat(packChunk(0)).isFalse();
  }

  @Test
  void packingBacksOffWhileEveryQueryEvictsItsPages() {
    cache.removeLoad(2);
    int packedCount = 0;
    for (int query = 0; query < 18; query++) {
      packedCount += packChunk(0) ? 1 : 0;
      try (var reservation = pool.createReservation()) {
        assertThat(reservation.tryResize(20_000)).isTrue();
      }
    }
    assertThat(packedCount).isEqualTo(2);
  }

  @Test
  void deletedLoadsReturnPackedMemoryWhileAScanOffersPages() {
    cache.removeLoad(2);
    assertThat(packChunk(0)).isTrue();
    PackedChunk heldByScan = findPackedChunk(0);
    IntStream.range(0, 5).forEach(cache::removeLoad);
    heldByScan.offerPage(0, createPackedPage());
    assertThat(pool.getUsedBytes()).isZero();
  }

  @Test
  void ratiosFollowRecentScans() {
    assertThat(cache.getRatios().hitRatio()).isZero();
    cache.removeLoad(2);
    IntStream.range(0, 20).forEach(use -> scanChunk(use % 2));
    assertThat(cache.getRatios().hitRatio()).isGreaterThan(0.99);
    assertThat(cache.getRatios().packedRatio()).isZero();
    IntStream.range(0, 20).forEach(_ -> packChunk(0));
    assertThat(cache.getRatios().packedRatio()).isGreaterThan(0.99);
    assertThat(cache.getRatios().residentBytes() / CHUNK_BYTES).isEqualTo(2);
    IntStream.range(10, 30).forEach(this::scanChunk);
    assertThat(cache.getRatios().hitRatio()).isLessThan(0.01);
  }

  /** Hits a chunk as a scan does, and returns whether its packed page is then cached. */
  private boolean packChunk(int loadId) {
    PackedChunk chunk = findPackedChunk(loadId);
    if (chunk != null && chunk.isAccepting()) {
      chunk.offerPage(0, createPackedPage());
    }
    return chunk != null && chunk.findPage(0) != null;
  }

  private PackedChunk findPackedChunk(int loadId) {
    return cache.findBlocks(createKey(loadId), BLOCKS, CHUNK_BYTES).packedChunk();
  }

  /** Returns a page of about 16,500 bytes. */
  private static PackedPage createPackedPage() {
    long[] values = new SplittableRandom(1).longs(ChunkEncoder.PAGE_ROW_COUNT).toArray();
    ByteOutput output = new ByteOutput();
    new ChunkEncoder().encodeLongs(new LongVector(values, null), values.length, output);
    output.writePadding();
    ByteInput input = new ByteInput(output.toByteArray(), 0);
    ChunkDecoder decoder = new ChunkDecoder(true);
    decoder.readHeader(input);
    return decoder.packPage(input, values.length);
  }

  private void scanChunk(int loadId) {
    byte[] data = new byte[CHUNK_BYTES];
    ChunkIndex index =
        ChunkIndex.create(
            ColumnReference.NONE, data, new int[] {10, CHUNK_BYTES}, PageBounds.UNKNOWN);
    if (cache.findBlocks(createKey(loadId), BLOCKS, CHUNK_BYTES) == null) {
      cache.addBlocks(createKey(loadId), index, new ChunkBlocks(data, new int[] {0, 10}));
    }
  }

  private List<Integer> listCachedLoads() {
    return IntStream.range(0, 5)
        .filter(loadId -> cache.findBlocks(createKey(loadId), BLOCKS, CHUNK_BYTES) != null)
        .boxed()
        .toList();
  }

  private static ChunkKey createKey(int loadId) {
    return new ChunkKey(loadId, 0, 0, 0);
  }
}
