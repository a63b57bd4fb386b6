package dev.trivet.storage.scan;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.trivet.storage.format.ChunkExtents;
import dev.trivet.storage.format.ChunkIndex;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Verified, encoded extents in the part of a worker's memory that queries do not use.
 *
 * <p>It keeps the chunks that scans use most often, and counts the uses of absent chunks too. Under
 * LRU, repeated scans of a table larger than the cache would evict each extent just before its next
 * use. Queries take memory back at once.
 */
public final class BufferCache {
  /** The counts are halved after this many uses per chunk, so that a change of traffic shows. */
  private static final int USES_PER_HALVING = 16;

  /** A scan in progress has counted some chunks of a column and not yet others. */
  private static final int REPLACEMENT_MARGIN = 2;

  private static final int CHUNK_OVERHEAD_BYTES = 128;
  private static final int EXTENT_OVERHEAD_BYTES = Integer.BYTES;

  /** Rowsets never change and load identifiers are never reused, so no entry becomes invalid. */
  public record ChunkKey(long loadId, int bucket, int rowGroup, int column) {}

  private static final class Chunk {
    final long sequenceNumber;
    int useCount;
    @Nullable ChunkExtents extents;
    long bytes;

    Chunk(long sequenceNumber) {
      this.sequenceNumber = sequenceNumber;
    }
  }

  private final LongPredicate resizeReservation;

  @GuardedBy("this")
  private final Map<ChunkKey, Chunk> chunks = new HashMap<>();

  /** The chunks that have extents, in eviction order. */
  @GuardedBy("this")
  private final NavigableSet<Chunk> residentChunks =
      new TreeSet<>(
          Comparator.<Chunk>comparingInt(chunk -> chunk.useCount)
              .thenComparingLong(chunk -> chunk.sequenceNumber));

  @GuardedBy("this")
  private long createdCount;

  @GuardedBy("this")
  private long totalUseCount;

  @GuardedBy("this")
  private long usedBytes;

  @GuardedBy("this")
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

  /** Counts a use of the chunk, and returns its extents if they include all of {@code extents}. */
  public synchronized @Nullable ChunkExtents findExtents(ChunkKey key, int[] extents) {
    Chunk chunk = chunks.computeIfAbsent(key, _ -> new Chunk(createdCount++));
    countUse(chunk);
    return chunk.extents != null && chunk.extents.containsAll(extents) ? chunk.extents : null;
  }

  /** Offers {@code extents} after {@link #findExtents} has missed them. It keeps only a copy. */
  public synchronized void addExtents(ChunkKey key, ChunkIndex index, ChunkExtents extents) {
    Chunk chunk = chunks.get(key);
    if (chunk == null) {
      return;
    }
    ChunkExtents cached = chunk.extents == null ? extents : chunk.extents;
    long bytes =
        CHUNK_OVERHEAD_BYTES
            + (long) EXTENT_OVERHEAD_BYTES * extents.starts().length
            + extents.getUnionLength(cached, index);
    if (reserveBytes(bytes - chunk.bytes, chunk.useCount - REPLACEMENT_MARGIN)) {
      chunk.extents = extents.copyUnion(cached, index);
      chunk.bytes = bytes;
      residentChunks.add(chunk);
    }
  }

  public synchronized void removeLoad(long loadId) {
    for (ChunkKey key : chunks.keySet().stream().filter(k -> k.loadId == loadId).toList()) {
      Chunk chunk = requireNonNull(chunks.remove(key));
      totalUseCount -= chunk.useCount;
      dropExtents(chunk);
    }
    var _ = resizeReservation.test(usedBytes); // Shrinking cannot fail.
  }

  @GuardedBy("this")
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

  @GuardedBy("this")
  private void halveUseCounts() {
    List<Chunk> residents = List.copyOf(residentChunks);
    residentChunks.clear();
    chunks.values().forEach(chunk -> chunk.useCount /= 2);
    chunks.values().removeIf(chunk -> chunk.useCount == 0 && chunk.extents == null);
    totalUseCount = chunks.values().stream().mapToLong(chunk -> chunk.useCount).sum();
    residentChunks.addAll(residents);
  }

  @GuardedBy("this")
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
  @GuardedBy("this")
  private boolean evictChunks(long bytes, int maxUseCount) {
    long targetBytes = usedBytes - bytes;
    while (usedBytes > targetBytes
        && !residentChunks.isEmpty()
        && residentChunks.first().useCount <= maxUseCount) {
      dropExtents(residentChunks.first());
    }
    var _ = resizeReservation.test(usedBytes); // Shrinking cannot fail.
    return usedBytes <= targetBytes;
  }

  @GuardedBy("this")
  private void dropExtents(Chunk chunk) {
    residentChunks.remove(chunk);
    usedBytes -= chunk.bytes;
    chunk.bytes = 0;
    chunk.extents = null;
  }
}
