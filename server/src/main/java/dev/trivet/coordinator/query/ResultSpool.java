package dev.trivet.coordinator.query;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.DataType;
import dev.trivet.execution.BlockDecoder;
import dev.trivet.execution.BlockEncoder;
import dev.trivet.execution.BlockStore;
import dev.trivet.execution.MemoryPool;
import dev.trivet.execution.TemporarySpace;
import dev.trivet.execution.sort.LimitSink;
import dev.trivet.io.IoAccount;
import dev.trivet.plan.Column;
import dev.trivet.plan.QueryPlan;
import java.util.List;

/** Holds the client's columns of the last fragment's rows: in memory if small, else on disk. */
final class ResultSpool implements AutoCloseable {
  private static final long RESIDENT_BYTES = 4 << 20;

  private final QueryPlan plan;
  private final List<DataType> types;
  private final IoAccount account = new IoAccount();
  private final BlockStore store;
  private final BlockEncoder writer;

  ResultSpool(QueryPlan plan, TemporarySpace space, MemoryPool memoryPool) {
    this.plan = plan;
    types = Column.getTypes(plan.resultColumns());
    store = new BlockStore(space, memoryPool.createGrant(RESIDENT_BYTES).createReservation(), 1);
    writer = new BlockEncoder(types, 0, block -> store.append(block, account));
  }

  /** Returns the sink for the last fragment's rows, in result order. */
  BatchSink openSink() {
    int[] indexes =
        Column.findIndexes(plan.resultColumns(), plan.fragments().getLast().root().outputs());
    BatchSink projection =
        new BatchSink() {
          @Override
          public void accept(Batch batch) {
            writer.accept(batch.selectColumns(indexes));
          }

          @Override
          public void finish() {
            writer.finish();
          }
        };
    return new LimitSink(plan.offset(), plan.limit(), projection);
  }

  long getRowCount() {
    return writer.getRowCount();
  }

  long getReaderBytes() {
    return writer.getReaderBytes();
  }

  BatchReader openReader() {
    return BlockDecoder.open(types, store, 1, account);
  }

  @Override
  public void close() {
    store.close();
  }
}
