package dev.trivet.execution;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.LongVectorBuilder;
import dev.trivet.io.IoAccount;
import dev.trivet.io.WorkMeter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A spill file in a {@link BlockStore}. Writers and readers share it a block at a time. */
final class StoredSpillFile implements SpillFile {
  private final List<DataType> types;
  private final BlockStore store;
  private final IoAccount account;
  private final WorkMeter meter = WorkMeter.getCurrent();
  private final Runnable onClose;
  private final BatchSink ownWriter;

  /** The number of rows before each block. */
  private final LongVectorBuilder firstRows = new LongVectorBuilder();

  private long rowCount;

  /** Creates a file that owns {@code store}, and charges the caller's {@link WorkMeter}. */
  StoredSpillFile(List<DataType> types, BlockStore store, IoAccount account, Runnable onClose) {

    this.types = types;
    this.store = store;
    this.account = account;
    this.onClose = onClose;
    ownWriter = openWriter();
  }

  @Override
  public BatchSink openWriter() {
    return new BlockEncoder(types, 0, this::appendBlock);
  }

  @Override
  public void accept(Batch batch) {
    ownWriter.accept(batch);
  }

  @Override
  public void finish() {
    ownWriter.finish();
    var _ = store.flushAsync();
  }

  @Override
  public synchronized long getRowCount() {
    return rowCount;
  }

  @Override
  public long getBytes() {
    return store.getFileBytes();
  }

  @Override
  public List<Reader> openReaders(int readerCount) {
    ReadPass pass = new ReadPass(readerCount);
    return Stream.<Reader>generate(() -> new BlockReader(pass)).limit(readerCount).toList();
  }

  @Override
  public void close() {
    store.close();
    onClose.run();
  }

  private synchronized void appendBlock(byte[] block, int blockRowCount) {
    firstRows.append(rowCount);
    rowCount += blockRowCount;
    meter.addSpilledBytes(block.length);
    store.append(block, account);
  }

  private record PendingBlock(long firstRow, CompletableFuture<byte[]> data) {}

  /** Hands out each block once, in order. */
  private final class ReadPass {
    private final long[] blockFirstRows = firstRows.build().values();
    private final int blockCount = store.getBlockCount();
    private final BlockReadAhead readAhead = store.openPass(account);
    private int readerCount;
    private int nextIndex;

    ReadPass(int readerCount) {
      this.readerCount = readerCount;
    }

    synchronized @Nullable PendingBlock takeBlock() {
      if (nextIndex == blockCount) {
        return null;
      }
      int index = nextIndex++;
      return new PendingBlock(blockFirstRows[index], store.continuePass(readAhead, index, account));
    }

    synchronized void removeReader() {
      if (--readerCount == 0) {
        store.closePass(readAhead);
      }
    }
  }

  private final class BlockReader implements Reader {
    private final ReadPass pass;
    private BatchReader decoder = () -> null;
    private long firstRow;
    private long nextRow;
    private boolean isClosed;

    BlockReader(ReadPass pass) {
      this.pass = pass;
    }

    @Override
    public @Nullable Batch read() {
      Batch batch;
      while ((batch = decoder.read()) == null) {
        PendingBlock block = isClosed ? null : pass.takeBlock();
        if (block == null) {
          close();
          return null;
        }
        decoder = new BlockDecoder(types, 1, 0, _ -> block.data);
        nextRow = block.firstRow;
      }
      firstRow = nextRow;
      nextRow += batch.rowCount();
      return batch;
    }

    @Override
    public long getFirstRow() {
      return firstRow;
    }

    @Override
    public void close() {
      if (!isClosed) {
        isClosed = true;
        pass.removeReader();
      }
    }
  }
}
