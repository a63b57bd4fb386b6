package dev.trivet.storage;

import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.storage.BufferCache.ChunkKey;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The chunks in the read-ahead of a worker's scans, which other scans need not read again. */
final class SharedReads {
  /** Blocks that are consecutive from {@code offset} in the result of a queued or finished read. */
  record PendingChunk(
      IoAccount account,
      ChunkIndex index,
      int[] blocks,
      CompletableFuture<byte[]> data,
      int offset) {
    /** Returns a cursor at each block, by block number, or null if a checksum is wrong. */
    ByteInput @Nullable [] awaitBlocks() {
      byte[] bytes = Futures.await(data);
      ByteInput[] inputs = new ByteInput[index.blockChecksums().length];
      int start = offset;
      for (int block : blocks) {
        int length = index.getBlockLength(block);
        if (Checksums.compute(bytes, start, length) != index.blockChecksums()[block]) {
          return null;
        }
        inputs[block] = new ByteInput(bytes, start);
        start += length;
      }
      return inputs;
    }
  }

  private final Map<ChunkKey, PendingChunk> chunks = new ConcurrentHashMap<>();

  /** Never returns a read that waits at a lower priority than that of {@code account}. */
  @Nullable PendingChunk findChunk(ChunkKey key, int[] blocks, IoAccount account) {
    PendingChunk chunk = chunks.get(key);
    return chunk != null
            && (chunk.data.isDone() || !account.getPriority().outranks(chunk.account.getPriority()))
            && Arrays.stream(blocks)
                .allMatch(block -> Arrays.binarySearch(chunk.blocks, block) >= 0)
        ? chunk
        : null;
  }

  void addChunk(ChunkKey key, PendingChunk chunk) {
    chunks.put(key, chunk);
  }

  void removeChunks(CompletableFuture<byte[]> data) {
    chunks.values().removeIf(chunk -> chunk.data.equals(data));
  }
}
