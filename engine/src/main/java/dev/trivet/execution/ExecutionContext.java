package dev.trivet.execution;

import dev.trivet.columnar.DataType;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.Sizing;
import dev.trivet.io.cpu.CpuScheduler;
import dev.trivet.plan.RuntimeChoices;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The resources of one fragment attempt on one node. Closing releases whatever is still open. */
public final class ExecutionContext implements OperatorContext, AutoCloseable {
  private final MemoryPool grant;
  private final TemporarySpace space;
  private final IoAccount account;
  private final int batchRowCount;
  private final RuntimeChoices choices;
  private final Set<BlockStore> openStores = ConcurrentHashMap.newKeySet();

  private final CpuScheduler.Group threads;

  /** Creates a context that owns {@code grant}. */
  public ExecutionContext(
      MemoryPool grant,
      TemporarySpace space,
      CpuScheduler cpu,
      IoAccount account,
      int batchRowCount,
      RuntimeChoices choices) {
    this.choices = choices;
    this.grant = grant;
    this.space = space;
    this.account = account;
    this.batchRowCount = batchRowCount;
    threads = cpu.openGroup(account);
  }

  @Override
  public RuntimeChoices getChoices() {
    return choices;
  }

  @Override
  public int getBatchRowCount() {
    return batchRowCount;
  }

  @Override
  public int getTablePageBytes() {
    return Sizing.getTablePageBytes(grant.getLimitBytes());
  }

  @Override
  public long getMaxFilterKeyCount() {
    return Sizing.getMaxFilterKeyCount(grant.getLimitBytes());
  }

  @Override
  public int getSpillRequestBytes() {
    return space.buffers.getRequestBytes();
  }

  @Override
  public MemoryReservation createReservation() {
    return grant.createReservation();
  }

  @Override
  public SpillFile createSpillFile(List<DataType> types) {
    BlockStore store = new BlockStore(space, createReservation(), 0);
    openStores.add(store);
    return new StoredSpillFile(types, store, account, () -> openStores.remove(store));
  }

  @Override
  public void checkpoint() {
    Futures.checkInterrupted();
    threads.checkpoint();
  }

  /** Call only after every thread that used this context has ended. */
  @Override
  public void close() {
    threads.close();
    openStores.forEach(BlockStore::close);
    grant.releaseAll();
  }
}
