package dev.trivet.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchBuilder;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.DataType;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** An operator context with a given memory grant, whose spill files stay in memory. */
public final class TestOperatorContext implements OperatorContext {
  private final int batchRowCount;
  private final MemoryPool pool;
  private int spillFileCount;
  private int openSpillFileCount;

  public TestOperatorContext(int batchRowCount, long grantBytes) {
    this.batchRowCount = batchRowCount;
    this.pool = new MemoryPool(1L << 40).createGrant(grantBytes);
  }

  /** Returns how many spill files were ever created. */
  public int getSpillFileCount() {
    return spillFileCount;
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
  public MemoryReservation createReservation() {
    return pool.createReservation();
  }

  @Override
  public SpillFile createSpillFile(List<DataType> types) {
    spillFileCount++;
    openSpillFileCount++;
    return new InMemorySpillFile(types);
  }

  @Override
  public void checkpoint() {}

  private final class InMemorySpillFile implements SpillFile {
    private final List<DataType> types;
    private final List<Batch> batches = new ArrayList<>();
    private boolean finished;
    private boolean closed;

    InMemorySpillFile(List<DataType> types) {
      this.types = types;
    }

    @Override
    public void accept(Batch batch) {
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
    public BatchReader openReader() {
      assertThat(finished && !closed).as("file is finished and not closed").isTrue();
      Iterator<Batch> iterator = batches.iterator();
      return () -> iterator.hasNext() ? iterator.next() : null;
    }

    @Override
    public void close() {
      openSpillFileCount -= closed ? 0 : 1;
      closed = true;
    }
  }
}
