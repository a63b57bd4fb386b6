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

/** Encodes batches into blocks that a {@link BlockDecoder} decodes: a run of encoded batches. */
public final class BlockEncoder implements BatchSink {
  private static final int BLOCK_BYTES = SpillFile.BUFFER_BYTES / 2;

  /** Smaller batches are coalesced, so that their headers do not dominate. */
  private static final int MIN_BATCH_ROW_COUNT = 256;

  /** Larger batches are split, since a merge holds one batch of each of many inputs. */
  private static final int MAX_STRING_BYTES = 128 << 10;

  private static final int MAX_BATCH_VALUE_COUNT = 1 << 15;

  private final List<DataType> types;
  private final ObjIntConsumer<byte[]> consumer;
  private final BatchBuilder smallBatches;
  private ByteOutput block = new ByteOutput();
  private final long firstBlockRowCount;
  private long rowCount;
  private int blockRowCount;
  private long readerBytes;

  /** Creates a writer that ends its first block after {@code firstBlockRowCount} rows, if any. */
  public BlockEncoder(List<DataType> types, int firstBlockRowCount, Consumer<byte[]> consumer) {
    this(types, firstBlockRowCount, (block, _) -> consumer.accept(block));
  }

  /** {@code consumer} also receives each block's row count. */
  BlockEncoder(List<DataType> types, int firstBlockRowCount, ObjIntConsumer<byte[]> consumer) {
    this.types = types;
    this.firstBlockRowCount = firstBlockRowCount;
    this.consumer = consumer;
    smallBatches = new BatchBuilder(types);
  }

  @Override
  public void accept(Batch batch) {
    int start = (int) Math.clamp(firstBlockRowCount - rowCount, 0, batch.rowCount());
    rowCount += batch.rowCount();
    if (start > 0) {
      smallBatches.appendRange(batch, 0, start);
      if (rowCount >= firstBlockRowCount) {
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
    endBlock();
  }

  public long getRowCount() {
    return rowCount;
  }

  /** Returns the most memory that a reader's current block and decoded batch take together. */
  public long getReaderBytes() {
    return readerBytes;
  }

  /** Returns an upper bound of {@link #getReaderBytes} for one {@code block} of any encoder. */
  public static long getMaxReaderBytes(byte[] block) {
    return 2L * CompressedBlocks.getOriginalLength(block)
        + (long) MAX_BATCH_VALUE_COUNT * Long.BYTES;
  }

  private boolean isLarge(int batchRowCount, long stringBytes) {
    return batchRowCount >= MIN_BATCH_ROW_COUNT
        || stringBytes + (long) batchRowCount * types.size() * Long.BYTES >= BLOCK_BYTES;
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
    BatchCodec.encode(types, batch, block);
    blockRowCount += batch.rowCount();
    long valueBytes = (long) batch.rowCount() * types.size() * Long.BYTES;
    readerBytes = Math.max(readerBytes, 2L * block.getSize() + valueBytes);
    if (block.getSize() >= BLOCK_BYTES) {
      endBlock();
    }
  }

  private void endBlock() {
    if (block.getSize() > 0) {
      consumer.accept(block.toByteArray(), blockRowCount);
      blockRowCount = 0;
      block = new ByteOutput();
    }
  }
}
