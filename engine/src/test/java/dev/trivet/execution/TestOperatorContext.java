package dev.trivet.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchBuilder;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.encoding.BatchCodec;
import dev.trivet.io.Futures;
import dev.trivet.io.Sizing;
import dev.trivet.plan.RuntimeChoices;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** An operator context with a given memory grant, whose spill files stay in memory. */
public final class TestOperatorContext implements OperatorContext {
  private final int batchRowCount;
  private final MemoryPool pool;
  private long maxBufferStringBytes = OperatorContext.super.getMaxBufferStringBytes();
  private RuntimeChoices choices = RuntimeChoices.DEFAULT;
  private int spillFileCount;
  private int openSpillFileCount;

  public TestOperatorContext(int batchRowCount, long grantBytes) {
    this(batchRowCount, new MemoryPool(1L << 40).createGrant(grantBytes));
  }

  public TestOperatorContext(int batchRowCount, MemoryPool grant) {
    this.batchRowCount = batchRowCount;
    this.pool = grant;
  }

  /** Returns how many spill files were ever created. */
  public int getSpillFileCount() {
    return spillFileCount;
  }

  public void setMaxBufferStringBytes(long bytes) {
    maxBufferStringBytes = bytes;
  }

  public void setChoices(RuntimeChoices newChoices) {
    choices = newChoices;
  }

  @Override
  public RuntimeChoices getChoices() {
    return choices;
  }

  @Override
  public long getMaxBufferStringBytes() {
    return maxBufferStringBytes;
  }

  public void assertReleased() {
    assertThat(pool.getUsedBytes()).as("reserved bytes").isZero();
    assertThat(openSpillFileCount).as("open spill files").isZero();
  }

  @Override
  public int getBatchRowCount() {
    return batchRowCount;
  }

  @Override
  public int getTablePageBytes() {
    return 256 << 10;
  }

  @Override
  public long getMaxFilterKeyCount() {
    return Sizing.getMaxFilterKeyCount(pool.getLimitBytes());
  }

  @Override
  public int getSpillRequestBytes() {
    return SpillFile.BUFFER_BYTES;
  }

  @Override
  public MemoryReservation createReservation() {
    return pool.createReservation();
  }

  @Override
  public synchronized SpillFile createSpillFile(List<DataType> types) {
    spillFileCount++;
    openSpillFileCount++;
    return new InMemorySpillFile(types);
  }

  @Override
  public void checkpoint() {
    Futures.checkInterrupted();
  }

  private final class InMemorySpillFile implements SpillFile {
    private final List<DataType> types;
    private final List<Batch> batches = new ArrayList<>();
    private boolean finished;
    private boolean closed;

    InMemorySpillFile(List<DataType> types) {
      this.types = types;
    }

    @Override
    public synchronized void accept(Batch batch) {
      BatchBuilder copy = new BatchBuilder(types);
      copy.append(batch);
      batches.add(copy.build());
    }

    @Override
    public void finish() {
      finished = true;
    }

    @Override
    public long getRowCount() {
      return batches.stream().mapToLong(Batch::rowCount).sum();
    }

    @Override
    public long getBytes() {
      return batches.stream().mapToLong(batch -> BatchCodec.encode(types, batch).length).sum();
    }

    @Override
    public BatchSink openWriter() {
      return this;
    }

    @Override
    public List<Reader> openReaders(int readerCount) {
      assertThat(finished && !closed).as("file is finished and not closed").isTrue();
      Iterator<Batch> iterator = batches.iterator();
      AtomicLong nextRow = new AtomicLong();
      return Stream.generate(() -> openReader(iterator, nextRow)).limit(readerCount).toList();
    }

    private Reader openReader(Iterator<Batch> iterator, AtomicLong nextRow) {
      return new Reader() {
        private long firstRow;

        @Override
        public Batch read() {
          synchronized (InMemorySpillFile.this) {
            Batch batch = iterator.hasNext() ? iterator.next() : null;
            firstRow = nextRow.getAndAdd(batch == null ? 0 : batch.rowCount());
            return batch;
          }
        }

        @Override
        public long getFirstRow() {
          return firstRow;
        }
      };
    }

    @Override
    public void close() {
      synchronized (TestOperatorContext.this) {
        openSpillFileCount -= closed ? 0 : 1;
      }
      closed = true;
    }
  }
}
