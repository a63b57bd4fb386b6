package dev.trivet.storage;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Verified, encoded blocks in the part of a worker's memory that queries do not use.
 *
 * <p>It keeps the chunks that scans use most often, and counts the uses of absent chunks too. Under
 * LRU, repeated scans of a table larger than the cache would evict each block just before its next
 * use. Queries take memory back at once.
 */
public final class BufferCache {
  /** The counts are halved after this many uses per chunk, so that a change of traffic shows. */
  private static final int USES_PER_HALVING = 16;

  /** A scan in progress has counted some chunks of a column and not yet others. */
  private static final int REPLACEMENT_MARGIN = 2;

  private static final int CHUNK_OVERHEAD_BYTES = 128;
  private static final int BLOCK_OVERHEAD_BYTES = Integer.BYTES;

  /** Sections never change and load identifiers are never reused, so no entry becomes invalid. */
  record ChunkKey(long loadId, int bucket, int rowGroup, int column) {}

  private static final class Chunk {
    final long sequenceNumber;
    int useCount;
    @Nullable ChunkBlocks blocks;
    long bytes;

    Chunk(long sequenceNumber) {
      this.sequenceNumber = sequenceNumber;
    }
  }

  private final LongPredicate resizeReservation;
  private final Map<ChunkKey, Chunk> chunks = new HashMap<>();

  /** The chunks that have blocks, in eviction order. */
  private final NavigableSet<Chunk> residentChunks =
      new TreeSet<>(
          Comparator.<Chunk>comparingInt(chunk -> chunk.useCount)
              .thenComparingLong(chunk -> chunk.sequenceNumber));

  private long createdCount;
  private long totalUseCount;
  private long usedBytes;
  private boolean isGrowing;

  /** Creates a cache whose reservation in the pool is set by {@code resizeReservation}. */
  public BufferCache(LongPredicate resizeReservation) {
    this.resizeReservation = resizeReservation;
  }

  /** Releases at least {@code bytes} if it holds that many. This is the pool's reclaimer. */
  public synchronized void evictBytes(long bytes) {
    if (!isGrowing) { // The pool also asks when the cache's own reservation does not fit.
      evictChunks(bytes, Integer.MAX_VALUE);
    }
  }

  /** Counts a use of the chunk, and returns its blocks if they include all of {@code blocks}. */
  synchronized @Nullable ChunkBlocks findBlocks(ChunkKey key, int[] blocks) {
    Chunk chunk = chunks.computeIfAbsent(key, _ -> new Chunk(createdCount++));
    countUse(chunk);
    return chunk.blocks != null && chunk.blocks.containsAll(blocks) ? chunk.blocks : null;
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
    if (reserveBytes(bytes - chunk.bytes, chunk.useCount - REPLACEMENT_MARGIN)) {
      chunk.blocks = blocks.copyUnion(cached, index);
      chunk.bytes = bytes;
      residentChunks.add(chunk);
    }
  }

  synchronized void removeLoad(long loadId) {
    for (ChunkKey key : chunks.keySet().stream().filter(k -> k.loadId == loadId).toList()) {
      Chunk chunk = requireNonNull(chunks.remove(key));
      totalUseCount -= chunk.useCount;
      dropBlocks(chunk);
    }
    var _ = resizeReservation.test(usedBytes); // Shrinking cannot fail.
  }

  private void countUse(Chunk chunk) {
    boolean isResident = residentChunks.remove(chunk);
    chunk.useCount++;
    if (isResident) {
      residentChunks.add(chunk);
    }
    if (++totalUseCount > (long) USES_PER_HALVING * chunks.size()) {
      halveUseCounts();
    }
  }

  private void halveUseCounts() {
    List<Chunk> residents = List.copyOf(residentChunks);
    residentChunks.clear();
    chunks.values().forEach(chunk -> chunk.useCount /= 2);
    chunks.values().removeIf(chunk -> chunk.useCount == 0 && chunk.blocks == null);
    totalUseCount = chunks.values().stream().mapToLong(chunk -> chunk.useCount).sum();
    residentChunks.addAll(residents);
  }

  private boolean reserveBytes(long bytes, int maxEvictedUseCount) {
    isGrowing = true;
    try {
      boolean isReserved =
          resizeReservation.test(usedBytes + bytes)
              || (evictChunks(bytes, maxEvictedUseCount)
                  && resizeReservation.test(usedBytes + bytes));
      usedBytes += isReserved ? bytes : 0;
      return isReserved;
    } finally {
      isGrowing = false;
    }
  }

  /** Returns whether it released {@code bytes}. */
  private boolean evictChunks(long bytes, int maxUseCount) {
    long targetBytes = usedBytes - bytes;
    while (usedBytes > targetBytes
        && !residentChunks.isEmpty()
        && residentChunks.first().useCount <= maxUseCount) {
      dropBlocks(residentChunks.first());
    }
    var _ = resizeReservation.test(usedBytes); // Shrinking cannot fail.
    return usedBytes <= targetBytes;
  }

  private void dropBlocks(Chunk chunk) {
    residentChunks.remove(chunk);
    usedBytes -= chunk.bytes;
    chunk.bytes = 0;
    chunk.blocks = null;
  }
}
