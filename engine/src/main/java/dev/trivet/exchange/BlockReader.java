package dev.trivet.exchange;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.RowLayout;
import dev.trivet.columnar.RowUnpacker;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the {@link Blocks blocks} of an inbox. */
final class BlockReader implements BatchReader {
  private final Inbox inbox;
  private final AtomicInteger openReaderCount;
  private final BlockCursor cursor;
  private final RowUnpacker unpacker;
  private byte[] message = {};
  private int blockOffset;
  private boolean closed;

  /** Returns readers that share the blocks of {@code inbox}. Closing all discards the rest. */
  static List<BatchReader> openReaders(
      RowLayout layout, int batchRowCount, Inbox inbox, int count) {
    AtomicInteger openCount = new AtomicInteger(count);
    return Stream.<BatchReader>generate(
            () -> new BlockReader(layout, batchRowCount, inbox, openCount))
        .limit(count)
        .toList();
  }

  private BlockReader(
      RowLayout layout, int batchRowCount, Inbox inbox, AtomicInteger openReaderCount) {
    this.openReaderCount = openReaderCount;
    this.inbox = inbox;
    cursor = new BlockCursor(layout, batchRowCount);
    unpacker = new RowUnpacker(layout);
  }

  @Override
  public @Nullable Batch read() {
    Batch packed = cursor.readPackedRows(this::openNextBlock);
    return packed == null ? null : unpacker.unpack(packed);
  }

  @Override
  public void close() {
    if (!closed && openReaderCount.decrementAndGet() == 0) {
      inbox.discard();
    }
    closed = true;
  }

  private boolean openNextBlock() {
    if (blockOffset == message.length) {
      byte[] next = inbox.take();
      if (next == null) {
        return false;
      }
      message = next;
      blockOffset = 0;
    }
    blockOffset = cursor.openBlock(message, blockOffset);
    return true;
  }
}
