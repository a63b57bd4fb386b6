package dev.trivet.execution;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.DataType;
import dev.trivet.io.CpuScheduler;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** The resources of one fragment attempt on one node. Closing releases whatever is still open. */
public final class ExecutionContext implements OperatorContext, AutoCloseable {
  private final MemoryPool grant;
  private final TemporarySpace space;
  private final IoAccount account;
  private final int batchRowCount;
  private final Set<BlockStore> openStores = ConcurrentHashMap.newKeySet();
  private final AtomicLong spilledBytes = new AtomicLong();
  private final CpuScheduler.Group threads;

  /** Creates a context that owns {@code grant}. */
  public ExecutionContext(
      MemoryPool grant,
      TemporarySpace space,
      CpuScheduler cpu,
      IoAccount account,
      int batchRowCount) {
    this.grant = grant;
    this.space = space;
    this.account = account;
    this.batchRowCount = batchRowCount;
    threads = cpu.openGroup(account);
  }

  @Override
  public int getBatchRowCount() {
    return batchRowCount;
  }

  @Override
  public MemoryReservation createReservation() {
    return grant.createReservation();
  }

  @Override
  public SpillFile createSpillFile(List<DataType> types) {
    return new StoredSpillFile(types);
  }

  @Override
  public void checkpoint() {
    Futures.checkInterrupted();
    threads.checkpoint();
  }

  public long getSpilledBytes() {
    return spilledBytes.get();
  }

  /** Call only after every thread that used this context has ended. */
  @Override
  public void close() {
    threads.close();
    openStores.forEach(BlockStore::close);
    grant.releaseAll();
  }

  private final class StoredSpillFile implements SpillFile {
    private final List<DataType> types;
    private final BlockStore store = new BlockStore(space, createReservation(), 0);
    private final BlockEncoder writer;

    StoredSpillFile(List<DataType> types) {
      this.types = types;
      writer = new BlockEncoder(types, 0, block -> store.append(block, account));
      openStores.add(store);
    }

    @Override
    public void accept(Batch batch) {
      writer.accept(batch);
    }

    @Override
    public void finish() {
      // The disk serves this file's reads after its queued writes, so there is no need to wait.
      writer.finish();
      spilledBytes.addAndGet(store.getFileBytes());
    }

    @Override
    public long getRowCount() {
      return writer.getRowCount();
    }

    @Override
    public BatchReader openReader() {
      return BlockDecoder.open(types, store, 1, account);
    }

    @Override
    public void close() {
      store.close();
      openStores.remove(store);
    }
  }
}
