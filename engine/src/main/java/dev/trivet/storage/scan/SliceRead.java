package dev.trivet.storage.scan;

import static java.util.Objects.requireNonNull;

import dev.trivet.storage.file.Slice;
import dev.trivet.storage.format.ChunkBlocks;
import dev.trivet.storage.repair.SectionLocation;
import dev.trivet.storage.scan.BufferCache.ChunkKey;
import dev.trivet.storage.scan.ScanSections.ScanSection;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A slice that a scan needs: found in the cache, shared with another scan, or else a part of a
 * {@link BufferRead}.
 */
final class SliceRead {
  final ScanSection section;
  final Slice slice;
  final int length;
  final @Nullable PackedChunk packedChunk;

  /** The scan's slice that a disk reaches next without a seek. */
  @Nullable SliceRead successor;

  /** The fraction of the scan's budget for a run that starts here. */
  double budgetFraction;

  /** The {@link ScanRequest#readOrder} of a run that starts here. */
  int readOrder;

  /** Whether the slice is needed, not cached and not yet requested. */
  volatile boolean isPending;

  private final @Nullable BufferCache cache;
  private @Nullable ChunkBlocks blocks;
  private volatile @Nullable BufferRead source;
  private int sourceOffset;

  private volatile @Nullable SharedSource sharedSource;

  private record SharedSource(SharedReads.Copy copy, Supplier<BufferRead> fallback) {}

  SliceRead(ScanSection section, Slice slice, @Nullable BufferCache cache) {
    this.section = section;
    this.slice = slice;
    this.cache = cache;
    length = slice.getLength();
    BufferCache.Hit hit =
        cache == null ? null : cache.findBlocks(createKey(), slice.blocks(), length);
    blocks = hit == null ? null : hit.blocks();
    packedChunk = hit == null ? null : hit.packedChunk();
    isPending = blocks == null;
  }

  /** Marks this slice as requested. Unlinking keeps it from retaining later slices' buffers. */
  @Nullable SliceRead takeSuccessor() {
    SliceRead next = successor;
    successor = null;
    isPending = false;
    return next;
  }

  boolean hasArrived() {
    return !isPending && (source == null || source.hasArrived());
  }

  int getSourceOffset() {
    return sourceOffset;
  }

  void setSource(BufferRead read, int offset) {
    source = read;
    sourceOffset = offset;
  }

  /** Takes the blocks from {@code copy}. {@code fallback} starts only if that has none. */
  void setSharedCopy(SharedReads.Copy copy, Supplier<BufferRead> fallback) {
    sharedSource = new SharedSource(copy, fallback);
  }

  void releaseSharedCopy() {
    SharedSource shared = sharedSource;
    sharedSource = null;
    if (shared != null) {
      shared.copy.releaseUse();
    }
  }

  /** Returns the index of the slice's column in the table, or -1 if it was dropped. */
  int findTableColumn() {
    List<Integer> storedIndexes = section.load().columns().indexes();
    return storedIndexes == null ? slice.column() : storedIndexes.indexOf(slice.column());
  }

  @Nullable BufferRead getSource() {
    return source;
  }

  /** Waits for the blocks. The first lane that asks verifies them. */
  synchronized ChunkBlocks awaitBlocks() {
    if (blocks == null) {
      SharedSource shared = sharedSource;
      blocks =
          shared == null ? requireNonNull(source).awaitBlocks(this) : awaitSharedBlocks(shared);
      if (cache != null) {
        cache.addBlocks(createKey(), slice.getChunk(), blocks);
      }
    }
    return blocks;
  }

  private ChunkBlocks awaitSharedBlocks(SharedSource shared) {
    ChunkBlocks copied = shared.copy.awaitBlocks();
    return copied != null ? copied : shared.fallback.get().awaitBlocks(this);
  }

  ChunkKey createKey() {
    SectionLocation location = section.location();
    return new ChunkKey(
        location.loadId(), location.bucket(), slice.rowGroup().getNumber(), slice.column());
  }
}
