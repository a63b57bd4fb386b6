package dev.trivet.execution;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.HeapAccount;
import dev.trivet.columnar.encoding.BatchCodec;
import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.io.Futures;
import dev.trivet.io.scheduling.IoAccount;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decodes the blobs of a {@link BlobEncoder}, from a local store or from another node. */
public final class BlobDecoder implements BatchReader {
  /** The object headers of a vector and its array. */
  private static final int VECTOR_BYTES = 48;

  private final List<DataType> types;
  private final BlobQueue blobs;
  private int blobLength;

  /** Starts at what the owner of a reader reserves. */
  private long chargedBytes = SpillFile.BUFFER_BYTES;

  private ByteInput input = new ByteInput(new byte[0], 0);

  /**
   * Requests the first blob at once. Read-ahead begins only when a second blob is needed, since the
   * merge of a top-N result seldom gets past a task's first.
   */
  public BlobDecoder(
      List<DataType> types,
      int blobCount,
      int maxReadAhead,
      IntFunction<CompletableFuture<byte[]>> source) {
    this(types, new BlobQueue(blobCount, maxReadAhead, source));
    blobs.requestBlobs(1);
  }

  private BlobDecoder(List<DataType> types, BlobQueue blobs) {
    this.types = types;
    this.blobs = blobs;
  }

  /** Returns a reader of all blobs of {@code store}. */
  public static BlobDecoder open(
      List<DataType> types, BlobStore store, int maxReadAhead, IoAccount account) {
    return new BlobDecoder(
        types, store.getBlobCount(), maxReadAhead, index -> store.readAsync(index, account));
  }

  /** Returns readers for different threads, which together decode the blobs not yet begun. */
  public List<BatchReader> splitReader(int readerCount) {
    return Stream.<BatchReader>generate(() -> new BlobDecoder(types, blobs))
        .limit(readerCount)
        .toList();
  }

  @Override
  public @Nullable Batch read() {
    if (input.getPosition() == blobLength) {
      CompletableFuture<byte[]> next = blobs.takeBlob();
      if (next == null) {
        return null;
      }
      byte[] blob = Futures.await(next);
      input = new ByteInput(blob, 0);
      blobLength = blob.length;
    }
    Batch batch = BatchCodec.decode(types, input);
    // One batch is in use at a time, so only a larger one than before adds to the account.
    long bytes = types.size() * (VECTOR_BYTES + (long) batch.rowCount() * Long.BYTES);
    if (bytes > chargedBytes) {
      HeapAccount.chargeObject(this, bytes - chargedBytes);
      chargedBytes = bytes;
    }
    return batch;
  }

  private static final class BlobQueue {
    private final int blobCount;
    private final int maxReadAhead;
    private final IntFunction<CompletableFuture<byte[]>> source;

    @GuardedBy("this")
    private final Queue<CompletableFuture<byte[]>> requested = new ArrayDeque<>();

    @GuardedBy("this")
    private int nextBlob;

    BlobQueue(int blobCount, int maxReadAhead, IntFunction<CompletableFuture<byte[]>> source) {
      this.blobCount = blobCount;
      this.maxReadAhead = maxReadAhead;
      this.source = source;
    }

    synchronized @Nullable CompletableFuture<byte[]> takeBlob() {
      boolean isFirstBlob = requested.size() == nextBlob;
      if (!isFirstBlob) {
        requestBlobs(maxReadAhead + 1);
      }
      return requested.poll();
    }

    synchronized void requestBlobs(int count) {
      while (requested.size() < count && nextBlob < blobCount) {
        requested.add(source.apply(nextBlob++));
      }
    }
  }
}
