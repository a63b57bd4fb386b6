package dev.trivet.storage.scan;

import static java.util.Objects.requireNonNull;

import dev.trivet.io.control.CacheRatios;
import dev.trivet.storage.file.Slice;
import dev.trivet.storage.format.ChunkBlocks;
import dev.trivet.storage.format.ChunkIndex;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Verified, encoded blocks in the part of a worker's memory that queries do not use.
 *
 * <p>It keeps the chunks that scans use most often, and counts the uses of absent chunks too. Under
 * LRU, repeated scans of a table larger than the cache would evict each block just before its next
 * use. Queries take memory back at once.
 *
 * <p>Memory that no encoded block needs holds a {@link PackedChunk} beside the blocks of the most
 * used chunks. All packed pages are evicted before any block, so they never cause a disk read.
 */
public final class BufferCache {
  /** The counts are halved after this many uses per chunk, so that a change of traffic shows. */
  private static final int USES_PER_HALVING = 16;

  /** A scan in progress has counted some chunks of a column and not yet others. */
  private static final int REPLACEMENT_MARGIN = 2;

  /** Packing and later collecting a page cost about as much as decoding it this many times. */
  private static final int BREAK_EVEN_HIT_COUNT = 2;

  /** A chunk is not packed for this many hits after a refusal, or an eviction before break-even. */
  private static final int PACKING_BACKOFF_HIT_COUNT = 8;

  private static final double WARM_HIT_RATIO = 0.95;

  private static final Comparator<Chunk> EVICTION_ORDER =
      (left, right) ->
          left.orderedUseCount == right.orderedUseCount
              ? Long.compare(left.sequenceNumber, right.sequenceNumber)
              : Integer.compare(left.orderedUseCount, right.orderedUseCount);

  // Both include a PackedChunk without pages.
  private static final int CHUNK_OVERHEAD_BYTES = 256;
  private static final int BLOCK_OVERHEAD_BYTES = 2 * Integer.BYTES;

  /** Sections never change and load identifiers are never reused, so no entry becomes invalid. */
  record ChunkKey(long loadId, int bucket, int rowGroup, int column) {}

  record Hit(ChunkBlocks blocks, @Nullable PackedChunk packedChunk) {}

  private static final class Chunk {
    final long sequenceNumber;
    int useCount;

    /** An earlier {@link #useCount} by which the sets are ordered, so that a hit changes no set. */
    int orderedUseCount;

    @Nullable ChunkBlocks blocks;
    long bytes;
    @Nullable PackedChunk packed;
    long packedBytes;
    long packedHitCount;
    int backoffHitCount;

    Chunk(long sequenceNumber) {
      this.sequenceNumber = sequenceNumber;
    }
  }

  private final LongPredicate resizeReservation;
  private final Map<ChunkKey, Chunk> chunks = new HashMap<>();

  /** The chunks that have blocks, in eviction order. */
  private final NavigableSet<Chunk> residentChunks = new TreeSet<>(EVICTION_ORDER);

  /** The resident chunks that have memory for packed pages. */
  private final NavigableSet<Chunk> packedChunks = new TreeSet<>(EVICTION_ORDER);

  private long createdCount;
  private long totalUseCount;
  private long usedBytes;

  // Heartbeats read these without the lock, whose holder may be waiting for a garbage collection.
  private final AtomicLong encodedBytes = new AtomicLong();
  private final AtomicLong lookupCount = new AtomicLong();
  private volatile double hitRatio;
  private volatile double packedRatio;

  /** Creates a cache whose reservation in the pool is set by {@code resizeReservation}. */
  public BufferCache(LongPredicate resizeReservation) {
    this.resizeReservation = resizeReservation;
  }

  /** Releases at least {@code bytes} if it holds that many, and returns whether it released any. */
  public synchronized boolean evictBytes(long bytes) {
    long oldBytes = usedBytes;
    var _ = evictPackedBytes(bytes);
    evictChunks(residentChunks, this::dropBlocks, oldBytes - bytes, Integer.MAX_VALUE);
    return usedBytes < oldBytes;
  }

  /** Like {@link #evictBytes}, but keeps all encoded blocks. */
  public synchronized boolean evictPackedBytes(long bytes) {
    long oldBytes = usedBytes;
    evictChunks(packedChunks, this::dropPackedPages, oldBytes - bytes, Integer.MAX_VALUE);
    return usedBytes < oldBytes;
  }

  public boolean hasRecentMisses() {
    return hitRatio < WARM_HIT_RATIO;
  }

  public long getLookupCount() {
    return lookupCount.get();
  }

  public CacheRatios getRatios() {
    return new CacheRatios(hitRatio, packedRatio, encodedBytes.get());
  }

  /** Returns the cached blocks of a slice that another worker reads, without counting a use. */
  public synchronized @Nullable ChunkBlocks peekBlocks(long loadId, int bucket, Slice slice) {
    Chunk chunk =
        chunks.get(new ChunkKey(loadId, bucket, slice.rowGroup().getNumber(), slice.column()));
    ChunkBlocks cached = chunk == null ? null : chunk.blocks;
    return cached != null && cached.containsAll(slice.blocks()) ? cached : null;
  }

  /** Counts a use of the chunk, and returns its blocks if they include all of {@code blocks}. */
  synchronized @Nullable Hit findBlocks(ChunkKey key, int[] blocks, int storedBytes) {
    Chunk chunk = chunks.computeIfAbsent(key, _ -> new Chunk(createdCount++));
    countUse(chunk);
    ChunkBlocks cached = chunk.blocks;
    if (cached == null || !cached.containsAll(blocks)) {
      updateRatios(storedBytes, false, false);
      return null;
    }
    updateRatios(storedBytes, true, chunk.packedBytes > 0);
    chunk.packedHitCount++;
    if (chunk.backoffHitCount > 0) {
      chunk.backoffHitCount--;
    } else {
      startPacking(chunk, cached);
    }
    return new Hit(cached, chunk.packed);
  }

  /** Offers {@code blocks} after {@link #findBlocks} has missed them. It keeps only a copy. */
  synchronized void addBlocks(ChunkKey key, ChunkIndex index, ChunkBlocks blocks) {
    Chunk chunk = chunks.get(key);
    if (chunk == null) {
      return;
    }
    ChunkBlocks cached = chunk.blocks == null ? blocks : chunk.blocks;
    long bytes =
        CHUNK_OVERHEAD_BYTES
            + (long) BLOCK_OVERHEAD_BYTES * blocks.starts().length
            + blocks.getUnionLength(cached, index);
    if (reserveBytes(bytes - chunk.bytes, Integer.MAX_VALUE, chunk.useCount - REPLACEMENT_MARGIN)) {
      chunk.blocks = blocks.copyUnion(cached, index);
      encodedBytes.addAndGet(bytes - chunk.bytes);
      chunk.bytes = bytes;
      residentChunks.add(chunk);
    }
  }

  public synchronized void removeLoad(long loadId) {
    for (ChunkKey key : chunks.keySet().stream().filter(k -> k.loadId == loadId).toList()) {
      Chunk chunk = requireNonNull(chunks.remove(key));
      totalUseCount -= chunk.useCount;
      dropBlocks(chunk);
    }
    var _ = resizeReservation.test(usedBytes); // Shrinking cannot fail.
  }

  /** The ratios are moving averages over about as many bytes as the cache holds. */
  private void updateRatios(int storedBytes, boolean isHit, boolean isPacked) {
    CacheRatios old = getRatios();
    double weight = storedBytes / (storedBytes + old.residentBytes() + 1.0);
    hitRatio = old.hitRatio() + weight * ((isHit ? 1 : 0) - old.hitRatio());
    packedRatio = old.packedRatio() + weight * ((isPacked ? 1 : 0) - old.packedRatio());
  }

  private void startPacking(Chunk chunk, ChunkBlocks blocks) {
    if (chunk.packed == null) {
      chunk.packed =
          new PackedChunk(
              blocks.starts().length - 1,
              (packed, bytes) -> reservePackedBytes(chunk, packed, bytes));
    }
    chunk.packed.startAccepting(blocks.countPresentPages());
  }

  private synchronized boolean reservePackedBytes(Chunk chunk, PackedChunk packed, long bytes) {
    if (!packed.equals(chunk.packed)) {
      return false; // It was evicted during the scan.
    }
    if (!reserveBytes(bytes, chunk.useCount - REPLACEMENT_MARGIN, Integer.MIN_VALUE)) {
      chunk.backoffHitCount = PACKING_BACKOFF_HIT_COUNT;
      return false;
    }
    if (packedChunks.add(chunk)) {
      chunk.packedHitCount = 0;
    }
    chunk.packedBytes += bytes;
    return true;
  }

  private void countUse(Chunk chunk) {
    lookupCount.incrementAndGet();
    chunk.useCount++;
    if (++totalUseCount > (long) USES_PER_HALVING * chunks.size()) {
      halveUseCounts();
    }
  }

  private void halveUseCounts() {
    List<Chunk> residents = List.copyOf(residentChunks);
    List<Chunk> packed = List.copyOf(packedChunks);
    residentChunks.clear();
    packedChunks.clear();
    chunks
        .values()
        .forEach(
            chunk -> {
              chunk.useCount /= 2;
              chunk.orderedUseCount = chunk.useCount;
            });
    chunks.values().removeIf(chunk -> chunk.useCount == 0 && chunk.blocks == null);
    totalUseCount = chunks.values().stream().mapToLong(chunk -> chunk.useCount).sum();
    residentChunks.addAll(residents);
    packedChunks.addAll(packed);
  }

  private boolean reserveBytes(long bytes, int maxPackedUseCount, int maxEncodedUseCount) {
    boolean isReserved = resizeReservation.test(usedBytes + bytes);
    while (!isReserved && hasEvictable(packedChunks, maxPackedUseCount)) {
      evictChunks(packedChunks, this::dropPackedPages, usedBytes - bytes, maxPackedUseCount);
      isReserved = resizeReservation.test(usedBytes + bytes);
    }
    if (!isReserved && hasEvictable(residentChunks, maxEncodedUseCount)) {
      evictChunks(residentChunks, this::dropBlocks, usedBytes - bytes, maxEncodedUseCount);
      isReserved = resizeReservation.test(usedBytes + bytes);
    }
    usedBytes += isReserved ? bytes : 0;
    return isReserved;
  }

  private void evictChunks(
      NavigableSet<Chunk> candidates, Consumer<Chunk> evictor, long targetBytes, int maxUseCount) {
    while (usedBytes > targetBytes && hasEvictable(candidates, maxUseCount)) {
      evictor.accept(candidates.first());
    }
    var _ = resizeReservation.test(usedBytes); // Shrinking cannot fail.
  }

  /**
   * Returns whether the least used candidate has at most {@code maxUseCount}, and if so makes it
   * the first.
   */
  private boolean hasEvictable(NavigableSet<Chunk> candidates, int maxUseCount) {
    while (!candidates.isEmpty() && candidates.first().orderedUseCount <= maxUseCount) {
      Chunk first = candidates.first();
      if (first.orderedUseCount == first.useCount) {
        return true;
      }
      updateOrder(first);
    }
    return false;
  }

  private void updateOrder(Chunk chunk) {
    boolean isResident = residentChunks.remove(chunk);
    boolean isPacked = packedChunks.remove(chunk);
    chunk.orderedUseCount = chunk.useCount;
    if (isPacked) {
      packedChunks.add(chunk);
    }
    if (isResident) {
      residentChunks.add(chunk);
    }
  }

  private void dropPackedPages(Chunk chunk) {
    if (packedChunks.remove(chunk) && chunk.packedHitCount < BREAK_EVEN_HIT_COUNT) {
      chunk.backoffHitCount = PACKING_BACKOFF_HIT_COUNT;
    }
    if (chunk.packed != null) {
      chunk.packed.discardPages();
    }
    usedBytes -= chunk.packedBytes;
    chunk.packedBytes = 0;
    chunk.packed = null;
  }

  private void dropBlocks(Chunk chunk) {
    dropPackedPages(chunk);
    residentChunks.remove(chunk);
    usedBytes -= chunk.bytes;
    encodedBytes.addAndGet(-chunk.bytes);
    chunk.bytes = 0;
    chunk.blocks = null;
  }
}
