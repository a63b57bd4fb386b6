package dev.trivet.storage;

import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.io.Clock;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Verified, encoded blocks in the part of a worker's memory that queries do not use.
 *
 * <p>Queries evict the least recently used chunks at once. A new block evicts only a chunk that has
 * been idle for a while: under plain LRU, repeated scans of a table larger than the cache would
 * evict each block just before its next use.
 */
public final class BufferCache {
  private static final double MIN_IDLE_SECONDS = 120;
  private static final int CHUNK_OVERHEAD_BYTES = 128;
  private static final int BLOCK_OVERHEAD_BYTES = 32;

  /** Sections never change and load identifiers are never reused, so no entry becomes invalid. */
  record ChunkKey(long loadId, int bucket, int rowGroup, int column) {}

  private static final class CachedChunk {
    final byte[] @Nullable [] blocks;
    long bytes;
    long lastUseNanos;

    CachedChunk(int blockCount) {
      blocks = new byte[blockCount][];
    }
  }

  private final Clock clock;
  private final LongPredicate resizeReservation;
  private final Map<ChunkKey, CachedChunk> chunks = new LinkedHashMap<>(16, 0.75f, true);
  private long usedBytes;
  private boolean isGrowing;

  /** Creates a cache whose reservation in the pool is set by {@code resizeReservation}. */
  public BufferCache(Clock clock, LongPredicate resizeReservation) {
    this.clock = clock;
    this.resizeReservation = resizeReservation;
  }

  /** Releases at least {@code bytes} if it holds that many. This is the pool's reclaimer. */
  public synchronized void evictBytes(long bytes) {
    if (!isGrowing) { // The pool also asks when the cache's own reservation does not fit.
      evictChunks(bytes, 0);
    }
  }

  /** Returns a cursor at each of {@code blocks}, by block number, or null if any is absent. */
  synchronized ByteInput @Nullable [] findBlocks(ChunkKey key, int[] blocks) {
    CachedChunk chunk = chunks.get(key);
    if (chunk == null) {
      return null;
    }
    chunk.lastUseNanos = clock.getNanoTime();
    ByteInput[] inputs = new ByteInput[chunk.blocks.length];
    for (int block : blocks) {
      if (chunk.blocks[block] == null) {
        return null;
      }
      inputs[block] = new ByteInput(chunk.blocks[block], 0);
    }
    return inputs;
  }

  /** Copies {@code blocks}, which are consecutive from {@code data[start]}, if there is room. */
  synchronized void addBlocks(
      ChunkKey key, ChunkIndex index, int[] blocks, byte[] data, int start) {
    CachedChunk chunk = chunks.remove(key); // Out of the map, it cannot be evicted for itself.
    if (chunk == null) {
      chunk = new CachedChunk(index.blockChecksums().length);
    }
    long addedBytes = chunk.bytes == 0 ? CHUNK_OVERHEAD_BYTES : 0;
    for (int block : blocks) {
      addedBytes +=
          chunk.blocks[block] == null ? index.getBlockLength(block) + BLOCK_OVERHEAD_BYTES : 0;
    }
    if (reserveBytes(addedBytes)) {
      chunk.bytes += addedBytes;
      int offset = start;
      for (int block : blocks) {
        int end = offset + index.getBlockLength(block);
        chunk.blocks[block] = Arrays.copyOfRange(data, offset, end + ByteInput.PADDING_BYTES);
        offset = end;
      }
    }
    if (chunk.bytes > 0) {
      chunk.lastUseNanos = clock.getNanoTime();
      chunks.put(key, chunk);
    }
  }

  synchronized void removeLoad(long loadId) {
    chunks.forEach((key, chunk) -> usedBytes -= key.loadId == loadId ? chunk.bytes : 0);
    chunks.keySet().removeIf(key -> key.loadId == loadId);
    var _ = resizeReservation.test(usedBytes); // Shrinking cannot fail.
  }

  private boolean reserveBytes(long bytes) {
    isGrowing = true;
    try {
      boolean isReserved =
          resizeReservation.test(usedBytes + bytes)
              || (evictChunks(bytes, MIN_IDLE_SECONDS)
                  && resizeReservation.test(usedBytes + bytes));
      usedBytes += isReserved ? bytes : 0;
      return isReserved;
    } finally {
      isGrowing = false;
    }
  }

  /** Returns whether it released {@code bytes}. */
  private boolean evictChunks(long bytes, double minIdleSeconds) {
    long releasedBytes = 0;
    Iterator<CachedChunk> iterator = chunks.values().iterator();
    while (releasedBytes < bytes && iterator.hasNext()) {
      CachedChunk chunk = iterator.next();
      if (clock.getSecondsSince(chunk.lastUseNanos) < minIdleSeconds) {
        break;
      }
      releasedBytes += chunk.bytes;
      iterator.remove();
    }
    usedBytes -= releasedBytes;
    var _ = resizeReservation.test(usedBytes); // Shrinking cannot fail.
    return releasedBytes >= bytes;
  }
}
