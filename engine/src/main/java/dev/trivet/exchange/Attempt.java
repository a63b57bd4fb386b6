package dev.trivet.exchange;

import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.RowLayout;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.IoAccount;
import dev.trivet.io.Wait;
import dev.trivet.io.WorkMeter;
import dev.trivet.io.network.Transport;
import dev.trivet.plan.TaskLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What the exchanges of one fragment attempt share on one worker: the topology, the link and the
 * failure state. Workers are numbered in the order of their first tasks.
 */
final class Attempt {
  private final Transport transport;
  private final long id;
  private final TaskLayout layout;
  private final Budgets budgets;
  private final ExchangeOptions options;
  private final IoAccount account;
  private final OversizedBlocks oversizedBlocks;
  private final QueueMemory queueMemory;
  private final List<String> workerIds;
  private final int[] taskWorkers;
  private final int localWorker;
  private final int[] localTasks;
  private final Map<Integer, WorkMeter> channelMeters = new ConcurrentHashMap<>();
  private final Queue<Signal> signals = new ConcurrentLinkedQueue<>();
  private final List<BufferBudget.Lease> leases = new ArrayList<>();
  private final Signal completionSignal = createSignal();
  private final AtomicInteger openWideSenderCount = new AtomicInteger();
  private final AtomicInteger linkQueueLength = new AtomicInteger();
  private final AtomicReference<@Nullable TrivetException> failure = new AtomicReference<>();

  Attempt(
      Transport transport,
      long id,
      TaskLayout layout,
      Budgets budgets,
      ExchangeOptions options,
      IoAccount account,
      Supplier<? extends ExchangeMemory> reservations) {
    this.transport = transport;
    this.id = id;
    this.layout = layout;
    this.budgets = budgets;
    this.options = options;
    this.account = account;
    oversizedBlocks = new OversizedBlocks(reservations.get(), this::fail);
    queueMemory = new QueueMemory(reservations.get(), options.maxQueueBytes());
    Map<String, Integer> workers = new LinkedHashMap<>();
    taskWorkers = new int[layout.getTaskCount()];
    for (int task = 0; task < taskWorkers.length; task++) {
      Integer known = workers.putIfAbsent(layout.taskNodeIds().get(task), workers.size());
      taskWorkers[task] = known == null ? workers.size() - 1 : known;
    }
    workerIds = List.copyOf(workers.keySet());
    localWorker = workerIds.indexOf(transport.getNodeId());
    if (localWorker < 0) {
      throw new IllegalArgumentException("node " + transport.getNodeId() + " has no task");
    }
    localTasks = IntStream.range(0, taskWorkers.length).filter(this::isLocalTask).toArray();
  }

  TaskLayout getLayout() {
    return layout;
  }

  OversizedBlocks getOversizedBlocks() {
    return oversizedBlocks;
  }

  QueueMemory getQueueMemory() {
    return queueMemory;
  }

  Budgets getBudgets() {
    return budgets;
  }

  /** Returns a lease that ends at the latest with {@link #closeLeases}. */
  synchronized BufferBudget.Lease createLease(BufferBudget budget) {
    BufferBudget.Lease lease = budget.createLease();
    leases.add(lease);
    if (failure.get() != null) {
      lease.close();
    }
    return lease;
  }

  synchronized void closeLeases() {
    leases.forEach(BufferBudget.Lease::close);
  }

  List<BatchReader> openReaders(RowLayout rowLayout, Inbox inbox) {
    return BlockReader.openReaders(rowLayout, options.batchRowCount(), inbox, getLaneCount());
  }

  /** Returns the number of local senders to most tasks that are open and not finished. */
  AtomicInteger getOpenWideSenderCount() {
    return openWideSenderCount;
  }

  int getLaneCount() {
    return options.laneCount();
  }

  /** Returns the result of {@code factory} for each lane. */
  <T> List<T> createLanes(IntFunction<T> factory) {
    return IntStream.range(0, getLaneCount()).mapToObj(factory).toList();
  }

  ExchangeOptions getOptions() {
    return options;
  }

  IoAccount getAccount() {
    return account;
  }

  /** Returns the form in which {@code block} crosses a link. */
  byte[] encodeBlock(byte[] block, RowLayout rowLayout) {
    return options.compressesBlocks()
        ? BlockCompression.compressBlock(block, Blocks.getRowBytes(rowLayout))
        : block;
  }

  List<String> getWorkerIds() {
    return workerIds;
  }

  int getLocalWorker() {
    return localWorker;
  }

  int[] getLocalTasks() {
    return localTasks;
  }

  /** Returns the index of {@code task} in {@link #getLocalTasks}. */
  int getLocalIndex(int task) {
    return Arrays.binarySearch(localTasks, task);
  }

  /** Returns the most of the first {@code taskCount} tasks that one worker runs. */
  int countMaxTasksPerWorker(int taskCount) {
    int[] counts = new int[workerIds.size()];
    int maxCount = 0;
    for (int task = 0; task < taskCount; task++) {
      maxCount = Math.max(maxCount, ++counts[taskWorkers[task]]);
    }
    return maxCount;
  }

  int getTaskWorker(int task) {
    return taskWorkers[task];
  }

  boolean isLocalTask(int task) {
    return taskWorkers[task] == localWorker;
  }

  Signal createSignal() {
    Signal signal = new Signal(this::checkFailure);
    signals.add(signal);
    return signal;
  }

  /** Runs {@code action}, and attributes the waits that it ends to {@code worker}. */
  void runForWorker(int worker, Runnable action) {
    if (worker == localWorker) {
      action.run();
    } else {
      Signal.runForPeer(workerIds.get(worker), action);
    }
  }

  /** Returns the wait of a sender until {@code task} has room. */
  Wait getCreditWait(int task) {
    return isLocalTask(task)
        ? Wait.LOCAL_THREAD
        : Wait.CREDITS.withPeer(workerIds.get(taskWorkers[task]));
  }

  /** Returns the signal that {@link FragmentExchanges#finish} waits on. */
  Signal getCompletionSignal() {
    return completionSignal;
  }

  boolean isLinkQueueEmpty() {
    return linkQueueLength.get() == 0;
  }

  /** Charges the payloads that this worker sends on {@code channelId} to {@code meter}. */
  void setChannelMeter(int channelId, WorkMeter meter) {
    channelMeters.put(channelId, meter);
  }

  void sendMessage(int worker, Header header, byte[] payload) {
    if (failure.get() != null) {
      return;
    }
    if (payload.length > 0 && worker != localWorker) {
      channelMeters.getOrDefault(header.channelId(), WorkMeter.NONE).addSentBytes(payload.length);
    }
    linkQueueLength.incrementAndGet();
    oversizedBlocks.retainBlock(payload);
    transport.sendMessage(
        workerIds.get(worker),
        id,
        header.encode(),
        payload,
        account,
        () -> {
          oversizedBlocks.releaseBlock(payload);
          if (linkQueueLength.decrementAndGet() == 0) {
            completionSignal.wakeAll();
          }
        });
  }

  void fail(TrivetException error) {
    failure.compareAndSet(null, error);
    signals.forEach(Signal::wakeAll);
  }

  void checkFailure() {
    TrivetException error = failure.get();
    if (error != null) {
      throw error;
    }
  }
}
