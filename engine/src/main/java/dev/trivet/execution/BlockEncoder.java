package dev.trivet.execution;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchBuilder;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.BatchSizes;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.encoding.BatchCodec;
import dev.trivet.columnar.encoding.ByteOutput;
import java.util.List;
import java.util.function.Consumer;

/** Encodes batches into blocks that a {@link BlockDecoder} decodes: a run of encoded batches. */
public final class BlockEncoder implements BatchSink {
  private static final int BLOCK_BYTES = SpillFile.BUFFER_BYTES / 2;

  /** Smaller batches are coalesced, so that their headers do not dominate. */
  private static final int MIN_BATCH_ROW_COUNT = 256;

  private final List<DataType> types;
  private final Consumer<byte[]> consumer;
  private final BatchBuilder smallBatches;
  private ByteOutput block = new ByteOutput();
  private final long firstBlockRowCount;
  private long rowCount;

  /** Creates a writer that ends its first block after {@code firstBlockRowCount} rows, if any. */
  public BlockEncoder(List<DataType> types, int firstBlockRowCount, Consumer<byte[]> consumer) {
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
    if (start == 0
        && (batch.rowCount() >= MIN_BATCH_ROW_COUNT
            || BatchSizes.getMaxStringBytes(batch) >= BLOCK_BYTES)) {
      encodeSmallBatches();
      encode(batch);
    } else {
      smallBatches.appendRange(batch, start, batch.rowCount());
      if (smallBatches.getRowCount() >= MIN_BATCH_ROW_COUNT
          || smallBatches.getStringBytes() >= BLOCK_BYTES) {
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

  private void encodeSmallBatches() {
    if (smallBatches.getRowCount() > 0) {
      encode(smallBatches.build());
      smallBatches.clear();
    }
  }

  private void encode(Batch batch) {
    BatchCodec.encode(types, batch, block);
    if (block.getSize() >= BLOCK_BYTES) {
      endBlock();
    }
  }

  private void endBlock() {
    if (block.getSize() > 0) {
      consumer.accept(block.toByteArray());
      block = new ByteOutput();
    }
  }
}
