package dev.trivet.storage.scan;

import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.io.Futures;
import dev.trivet.io.Wait;
import dev.trivet.storage.file.Slice;
import dev.trivet.storage.format.ChunkBlocks;
import dev.trivet.storage.scan.BufferCache.ChunkKey;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Lets the scans of one table in one attempt read their common chunks once. The first scan leaves a
 * copy for the others, as far as memory allows (journal/shared-reads.md).
 *
 * <p>A copy is made when its disk read ends, so no scan waits for the lanes of another.
 */
public final class SharedReads {
  /** The bytes of a slice that one scan has requested. */
  final class Copy {
    private final ChunkKey key;
    private final Slice slice;
    private final int length;
    private final CompletableFuture<Optional<byte[]>> data = Wait.DISK.createFuture();

    // Guarded by the SharedReads.
    private int unclaimedUseCount;
    private int unreleasedUseCount;

    private Copy(SliceRead read, int useCount) {
      key = read.createKey();
      slice = read.slice;
      length = read.length;
      unclaimedUseCount = useCount;
      unreleasedUseCount = useCount;
    }

    void publishBytes(byte[] source, int offset) {
      byte[] bytes = new byte[length + ByteInput.PADDING_BYTES];
      System.arraycopy(source, offset, bytes, 0, length);
      data.complete(Optional.of(bytes));
    }

    /** Has no effect after {@link #publishBytes}. */
    void abandonCopy() {
      data.complete(Optional.empty());
    }

    /** Returns the verified blocks, or null if the read was canceled, failed or is corrupt. */
    @Nullable ChunkBlocks awaitBlocks() {
      Optional<byte[]> bytes = Futures.await(data);
      try {
        return bytes.isPresent() ? slice.verifyBlocks(bytes.get(), 0) : null;
      } catch (TrivetException _) {
        return null; // The caller's own read reports the corruption.
      }
    }

    /** Ends a use that {@link #claimCopy} returned. */
    void releaseUse() {
      synchronized (SharedReads.this) {
        if (--unreleasedUseCount == 0) {
          usedBytes -= length;
          var _ = resizeReservation.test(usedBytes); // Shrinking cannot fail.
        }
      }
    }
  }

  private final IntUnaryOperator scanCounts;
  private final LongPredicate resizeReservation;
  private final Map<ChunkKey, Copy> copies = new HashMap<>();
  private long usedBytes;

  /**
   * Creates the registry of one table.
   *
   * @param scanCounts returns how many scans read the table column with a given index
   * @param resizeReservation sets the bytes of all copies, and returns false to refuse a growth
   */
  public SharedReads(IntUnaryOperator scanCounts, LongPredicate resizeReservation) {
    this.scanCounts = scanCounts;
    this.resizeReservation = resizeReservation;
  }

  /** Returns a copy with all blocks of {@code read}, which the caller must release, or null. */
  synchronized @Nullable Copy claimCopy(SliceRead read) {
    Copy copy = copies.get(read.createKey());
    if (copy == null || !containsAll(copy.slice.blocks(), read.slice.blocks())) {
      return null;
    }
    if (--copy.unclaimedUseCount == 0) {
      copies.remove(copy.key);
    }
    return copy;
  }

  /** Returns a copy of {@code read} that the caller must publish or abandon, or null. */
  synchronized @Nullable Copy offerCopy(SliceRead read) {
    int useCount = scanCounts.applyAsInt(read.findTableColumn()) - 1;
    if (useCount < 1
        || copies.containsKey(read.createKey())
        || !resizeReservation.test(usedBytes + read.length)) {
      return null;
    }
    usedBytes += read.length;
    Copy copy = new Copy(read, useCount);
    copies.put(copy.key, copy);
    return copy;
  }

  /** Both arrays are in ascending order. */
  private static boolean containsAll(int[] blocks, int[] neededBlocks) {
    int foundCount = 0;
    for (int index = 0; index < blocks.length && foundCount < neededBlocks.length; index++) {
      foundCount += blocks[index] == neededBlocks[foundCount] ? 1 : 0;
    }
    return foundCount == neededBlocks.length;
  }
}
