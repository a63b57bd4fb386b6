package dev.trivet.storage;

import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.io.IoAccount;
import dev.trivet.storage.BufferCache.ChunkKey;
import dev.trivet.storage.ScanSections.ScanSection;
import dev.trivet.storage.SharedReads.PendingChunk;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A slice that a scan needs: the columns that the cache had, and the rest once they are read. */
final class SliceRead {
  private final ScanSection section;
  private final Map<Integer, PendingChunk> sharedChunks = new HashMap<>();
  private Slice uncached;
  private final @Nullable BufferCache cache;
  private final Map<Integer, ByteInput[]> columnBlocks = new HashMap<>();

  SliceRead(ScanSection section, Slice slice, @Nullable BufferCache cache) {
    this.section = section;
    this.cache = cache;
    for (int column : slice.columns()) {
      ByteInput[] blocks =
          cache == null ? null : cache.findBlocks(createKey(slice, column), slice.blocks());
      if (blocks != null) {
        columnBlocks.put(column, blocks);
      }
    }
    int[] missingColumns =
        Arrays.stream(slice.columns())
            .filter(column -> !columnBlocks.containsKey(column))
            .toArray();
    uncached = new Slice(slice.rowGroup(), missingColumns, slice.blocks());
  }

  ScanSection getSection() {
    return section;
  }

  /** Returns the part to read; it has all blocks, but possibly no columns. */
  Slice getUncached() {
    return uncached;
  }

  /** Returns for each column a cursor at each of the slice's blocks, by block number. */
  Map<Integer, ByteInput[]> getColumnBlocks() {
    return columnBlocks;
  }

  /** Leaves the columns that another scan is reading out of {@link #getUncached}. */
  void joinSharedReads(SharedReads shared, IoAccount account) {
    for (int column : uncached.columns()) {
      PendingChunk chunk =
          shared.findChunk(createKey(uncached, column), uncached.blocks(), account);
      if (chunk != null) {
        sharedChunks.put(column, chunk);
      }
    }
    int[] ownColumns =
        Arrays.stream(uncached.columns()).filter(c -> !sharedChunks.containsKey(c)).toArray();
    uncached = new Slice(uncached.rowGroup(), ownColumns, uncached.blocks());
  }

  /**
   * Offers the bytes of {@link #getUncached}, which will start at {@code start} in {@code data}.
   */
  void shareRead(SharedReads shared, IoAccount account, CompletableFuture<byte[]> data, int start) {
    int offset = start;
    for (int column : uncached.columns()) {
      ChunkIndex index = uncached.rowGroup().getChunk(column);
      shared.addChunk(
          createKey(uncached, column),
          new PendingChunk(account, index, uncached.blocks(), data, offset));
      offset += Arrays.stream(uncached.blocks()).map(index::getBlockLength).sum();
    }
  }

  /** Adds the shared columns. If one is corrupt, {@link #getUncached} becomes the shared part. */
  boolean awaitSharedReads() {
    for (Map.Entry<Integer, PendingChunk> entry : sharedChunks.entrySet()) {
      ByteInput[] blocks = entry.getValue().awaitBlocks();
      if (blocks == null) {
        int[] columns = sharedChunks.keySet().stream().mapToInt(c -> c).sorted().toArray();
        uncached = new Slice(uncached.rowGroup(), columns, uncached.blocks());
        return false;
      }
      columnBlocks.put(entry.getKey(), blocks);
    }
    return true;
  }

  /** Adds the verified bytes of {@link #getUncached}, which start at {@code data[start]}. */
  void complete(byte[] data, int start) {
    int offset = start;
    for (int column : uncached.columns()) {
      ChunkIndex chunk = uncached.rowGroup().getChunk(column);
      if (cache != null) {
        cache.addBlocks(createKey(uncached, column), chunk, uncached.blocks(), data, offset);
      }
      ByteInput[] blocks = new ByteInput[chunk.blockChecksums().length];
      for (int block : uncached.blocks()) {
        blocks[block] = new ByteInput(data, offset);
        offset += chunk.getBlockLength(block);
      }
      columnBlocks.put(column, blocks);
    }
  }

  private ChunkKey createKey(Slice slice, int column) {
    SectionLocation location = section.location();
    return new ChunkKey(location.loadId(), location.bucket(), slice.rowGroup().getNumber(), column);
  }
}
