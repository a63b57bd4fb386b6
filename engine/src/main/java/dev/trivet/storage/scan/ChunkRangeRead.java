package dev.trivet.storage.scan;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.trivet.storage.format.ChunkExtents;
import dev.trivet.storage.format.ChunkRange;
import dev.trivet.storage.replica.RowsetLocation;
import dev.trivet.storage.scan.BufferCache.ChunkKey;
import dev.trivet.storage.scan.ScanRowsets.ScanRowset;
import org.jspecify.annotations.Nullable;

/** A chunk range that a scan needs: found in the cache, or else a part of a {@link BufferRead}. */
final class ChunkRangeRead {
  final ScanRowset rowset;
  final ChunkRange chunkRange;
  final int length;

  /** The scan's chunk range that a disk reaches next without a seek. */
  @Nullable ChunkRangeRead successor;

  /** The fraction of the scan's budget for a run that starts here. */
  double budgetFraction;

  /** Whether the chunk range is needed, not cached and not yet requested. */
  boolean isPending;

  private final @Nullable BufferCache cache;

  @GuardedBy("this")
  private @Nullable ChunkExtents extents;

  private @Nullable BufferRead source;
  private int sourceOffset;

  ChunkRangeRead(ScanRowset rowset, ChunkRange chunkRange, @Nullable BufferCache cache) {
    this.rowset = rowset;
    this.chunkRange = chunkRange;
    this.cache = cache;
    length = chunkRange.getLength();
    extents = cache == null ? null : cache.findExtents(createKey(), chunkRange.extents());
    isPending = extents == null;
  }

  /**
   * Marks this chunk range as requested. Unlinking keeps it from retaining later chunk ranges'
   * buffers.
   */
  @Nullable ChunkRangeRead takeSuccessor() {
    ChunkRangeRead next = successor;
    successor = null;
    isPending = false;
    return next;
  }

  int getSourceOffset() {
    return sourceOffset;
  }

  void setSource(BufferRead read, int offset) {
    source = read;
    sourceOffset = offset;
  }

  @Nullable BufferRead getSource() {
    return source;
  }

  /** Waits for the extents. The first lane that asks verifies them. */
  synchronized ChunkExtents awaitExtents() {
    if (extents == null) {
      extents = requireNonNull(source).awaitExtents(this);
      if (cache != null) {
        cache.addExtents(createKey(), chunkRange.getChunk(), extents);
      }
    }
    return extents;
  }

  private ChunkKey createKey() {
    RowsetLocation location = rowset.location();
    return new ChunkKey(
        location.loadId(),
        location.bucket(),
        chunkRange.rowGroup().getNumber(),
        chunkRange.column());
  }
}
