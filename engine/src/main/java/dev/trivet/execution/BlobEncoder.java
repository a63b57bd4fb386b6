package dev.trivet.execution;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchBuilder;
import dev.trivet.columnar.BatchGatherer;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.BatchSizes;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.encoding.BatchCodec;
import dev.trivet.columnar.encoding.ByteOutput;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/** Encodes batches into blobs that a {@link BlobDecoder} decodes: a run of encoded batches. */
public final class BlobEncoder implements BatchSink {
  private static final int BLOB_BYTES = SpillFile.BUFFER_BYTES / 2;

  /** Smaller batches are coalesced, so that their headers do not dominate. */
  private static final int MIN_BATCH_ROW_COUNT = 256;

  /** Larger batches are split, since a merge holds one batch of each of many inputs. */
  private static final int MAX_STRING_BYTES = 128 << 10;

  private static final int MAX_BATCH_VALUE_COUNT = 1 << 15;

  private final List<DataType> types;
  private final ObjIntConsumer<byte[]> consumer;
  private final BatchBuilder smallBatches;
  private ByteOutput blob = new ByteOutput();
  private final long firstBlobRowCount;
  private long rowCount;
  private int blobRowCount;
  private long readerBytes;

  /** Creates a writer that ends its first blob after {@code firstBlobRowCount} rows, if any. */
  public BlobEncoder(List<DataType> types, int firstBlobRowCount, Consumer<byte[]> consumer) {
    this(types, firstBlobRowCount, (blob, _) -> consumer.accept(blob));
  }

  /** {@code consumer} also receives each blob's row count. */
  BlobEncoder(List<DataType> types, int firstBlobRowCount, ObjIntConsumer<byte[]> consumer) {
    this.types = types;
    this.firstBlobRowCount = firstBlobRowCount;
    this.consumer = consumer;
    smallBatches = new BatchBuilder(types);
  }

  @Override
  public void accept(Batch batch) {
    int start = (int) Math.clamp(firstBlobRowCount - rowCount, 0, batch.rowCount());
    rowCount += batch.rowCount();
    if (start > 0) {
      smallBatches.appendRange(batch, 0, start);
      if (rowCount >= firstBlobRowCount) {
        finish();
      }
    }
    if (start == 0 && isLarge(batch.rowCount(), BatchSizes.getMaxStringBytes(batch))) {
      encodeSmallBatches();
      encode(batch);
    } else {
      smallBatches.appendRange(batch, start, batch.rowCount());
      if (isLarge(smallBatches.getRowCount(), smallBatches.getStringBytes())) {
        encodeSmallBatches();
      }
    }
  }

  @Override
  public void finish() {
    encodeSmallBatches();
    endBlob();
  }

  public long getRowCount() {
    return rowCount;
  }

  /** Returns the most memory that a reader's current blob and decoded batch take together. */
  public long getReaderBytes() {
    return readerBytes;
  }

  /** Returns an upper bound of {@link #getReaderBytes} for one {@code blob} of any encoder. */
  public static long getMaxReaderBytes(byte[] blob) {
    return 2L * blob.length + (long) MAX_BATCH_VALUE_COUNT * Long.BYTES;
  }

  private boolean isLarge(int batchRowCount, long stringBytes) {
    return batchRowCount >= MIN_BATCH_ROW_COUNT
        || stringBytes + (long) batchRowCount * types.size() * Long.BYTES >= BLOB_BYTES;
  }

  private void encodeSmallBatches() {
    if (smallBatches.getRowCount() > 0) {
      encode(smallBatches.build());
      smallBatches.clear();
    }
  }

  private void encode(Batch batch) {
    int maxRowCount = Math.max(1, MAX_BATCH_VALUE_COUNT / Math.max(1, types.size()));
    if (batch.rowCount() <= maxRowCount
        && BatchSizes.getMaxStringBytes(batch) <= MAX_STRING_BYTES) {
      encodeSlice(batch);
      return;
    }
    BatchGatherer gatherer = new BatchGatherer(types.size());
    for (int start = 0, end; start < batch.rowCount(); start = end) {
      end = Math.min(batch.rowCount(), start + maxRowCount);
      end =
          BatchSizes.findEnd(
              row -> BatchSizes.getStringBytes(batch, row), start, end, MAX_STRING_BYTES);
      encodeSlice(gatherer.slice(batch, start, end));
    }
  }

  private void encodeSlice(Batch batch) {
    BatchCodec.encode(types, batch, blob);
    blobRowCount += batch.rowCount();
    long valueBytes = (long) batch.rowCount() * types.size() * Long.BYTES;
    readerBytes = Math.max(readerBytes, 2L * blob.getSize() + valueBytes);
    if (blob.getSize() >= BLOB_BYTES) {
      endBlob();
    }
  }

  private void endBlob() {
    if (blob.getSize() > 0) {
      consumer.accept(blob.toByteArray(), blobRowCount);
      blobRowCount = 0;
      blob = new ByteOutput();
    }
  }
}
