package dev.trivet.execution;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.LongVectorBuilder;
import dev.trivet.io.scheduling.IoAccount;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A spill file in a {@link BlobStore}. Writers and readers share it a blob at a time. */
final class StoredSpillFile implements SpillFile {
  private final List<DataType> types;
  private final BlobStore store;
  private final IoAccount account;
  private final AtomicLong spilledBytes;
  private final Runnable onClose;
  private final BatchSink ownWriter;

  /** The number of rows before each blob. */
  private final LongVectorBuilder firstRows = new LongVectorBuilder();

  @GuardedBy("this")
  private long rowCount;

  /** Creates a file that owns {@code store}, and adds its final size to {@code spilledBytes}. */
  StoredSpillFile(
      List<DataType> types,
      BlobStore store,
      IoAccount account,
      AtomicLong spilledBytes,
      Runnable onClose) {
    this.types = types;
    this.store = store;
    this.account = account;
    this.spilledBytes = spilledBytes;
    this.onClose = onClose;
    ownWriter = openWriter();
  }

  @Override
  public BatchSink openWriter() {
    return new BlobEncoder(types, 0, this::appendBlob);
  }

  @Override
  public void accept(Batch batch) {
    ownWriter.accept(batch);
  }

  @Override
  public void finish() {
    ownWriter.finish();
    var _ = store.flushAsync();
    spilledBytes.addAndGet(getBytes());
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
    return Stream.<Reader>generate(() -> new BlobReader(pass)).limit(readerCount).toList();
  }

  @Override
  public void close() {
    store.close();
    onClose.run();
  }

  private synchronized void appendBlob(byte[] blob, int blobRowCount) {
    firstRows.append(rowCount);
    rowCount += blobRowCount;
    store.append(blob, account);
  }

  private record PendingBlob(long firstRow, CompletableFuture<byte[]> data) {}

  /** Hands out each blob once, in order. */
  private final class ReadPass {
    private final long[] blobFirstRows = firstRows.build().values();
    private final int blobCount = store.getBlobCount();
    private final BlobReadAhead readAhead = store.openPass(account);

    @GuardedBy("this")
    private int readerCount;

    @GuardedBy("this")
    private int nextIndex;

    ReadPass(int readerCount) {
      this.readerCount = readerCount;
    }

    synchronized @Nullable PendingBlob takeBlob() {
      if (nextIndex == blobCount) {
        return null;
      }
      int index = nextIndex++;
      return new PendingBlob(blobFirstRows[index], store.continuePass(readAhead, index, account));
    }

    synchronized void removeReader() {
      if (--readerCount == 0) {
        store.closePass(readAhead);
      }
    }
  }

  private final class BlobReader implements Reader {
    private final ReadPass pass;
    private BatchReader decoder = () -> null;
    private long firstRow;
    private long nextRow;
    private boolean isClosed;

    BlobReader(ReadPass pass) {
      this.pass = pass;
    }

    @Override
    public @Nullable Batch read() {
      Batch batch;
      while ((batch = decoder.read()) == null) {
        PendingBlob blob = isClosed ? null : pass.takeBlob();
        if (blob == null) {
          close();
          return null;
        }
        decoder = new BlobDecoder(types, 1, 0, _ -> blob.data);
        nextRow = blob.firstRow;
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
