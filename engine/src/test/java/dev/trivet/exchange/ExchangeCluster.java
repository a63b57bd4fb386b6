package dev.trivet.exchange;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.execution.MemoryPool;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.network.TestNetwork;
import dev.trivet.io.network.Transport;
import dev.trivet.plan.Routing;
import dev.trivet.plan.TaskLayout;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Workers in one process that run a chain of exchanges, each feeding the next. */
final class ExchangeCluster implements AutoCloseable {
  static final long POOL_BYTES = 100_000_000;
  static final int BUCKET_COUNT = 64;
  static final int BATCH_ROW_COUNT = 100;

  private final TestNetwork network = new TestNetwork();
  private final List<Transport> transports = new ArrayList<>();
  private final List<ExchangeService> services = new ArrayList<>();
  private final List<MemoryPool> pools = new ArrayList<>();
  private final TaskLayout layout;
  private final int tasksPerWorker;
  private long attemptId;
  private int maxLaneCount = 3;
  private long maxQueueBytes = 20_000;
  private boolean compressesBlocks;
  private int minDirectBlockBytes = 500;

  ExchangeCluster(int workerCount, int tasksPerWorker, int bufferBytes) {
    this.tasksPerWorker = tasksPerWorker;
    List<String> taskNodeIds = new ArrayList<>();
    for (int worker = 0; worker < workerCount; worker++) {
      Transport transport = network.addNode("worker-" + worker);
      transports.add(transport);
      pools.add(new MemoryPool(POOL_BYTES));
      services.add(new ExchangeService(transport, bufferBytes / 3, bufferBytes - bufferBytes / 3));
      taskNodeIds.addAll(Collections.nCopies(tasksPerWorker, transport.getNodeId()));
    }
    int taskCount = taskNodeIds.size();
    layout =
        new TaskLayout(
            taskNodeIds,
            IntStream.range(0, BUCKET_COUNT).map(bucket -> bucket % taskCount).toArray(),
            IntStream.range(0, BUCKET_COUNT).map(bucket -> bucket / 2 % taskCount).toArray());
  }

  void setMinDirectBlockBytes(int byteCount) {
    minDirectBlockBytes = byteCount;
  }

  /** Workers differ, so that every test covers one lane and several. */
  int getLaneCount(int worker) {
    return worker % 3 == 2 ? maxLaneCount : 1;
  }

  void setMaxLaneCount(int laneCount) {
    maxLaneCount = laneCount;
  }

  void setWindowBudgetBytes(long bytes) {
    services.forEach(service -> service.setWindowBudgetBytes(bytes));
  }

  void setMaxQueueBytes(long bytes) {
    maxQueueBytes = bytes;
  }

  void enableCompression() {
    compressesBlocks = true;
  }

  TaskLayout getLayout() {
    return layout;
  }

  Transport getTransport(int worker) {
    return transports.get(worker);
  }

  MemoryPool getPool(int worker) {
    return pools.get(worker);
  }

  int getOpenAttemptCount() {
    return services.stream().mapToInt(ExchangeService::getOpenAttemptCount).sum();
  }

  long getLeasedBytes() {
    return services.stream().mapToLong(ExchangeService::getLeasedBytes).max().orElseThrow();
  }

  void startNextAttempt() {
    attemptId++;
  }

  FragmentExchanges openAttempt(int worker, List<ExchangeSpec> specs) {
    return services
        .get(worker)
        .open(
            attemptId,
            layout,
            specs,
            new ExchangeOptions(
                BATCH_ROW_COUNT,
                minDirectBlockBytes,
                compressesBlocks,
                getLaneCount(worker),
                maxQueueBytes,
                /* prefersReceivers= */ true),
            new IoAccount(),
            pools.get(worker)::createReservation);
  }

  /** Sends each task's input through all exchanges. Returns the rows that each task ends with. */
  List<List<String>> runChain(List<ExchangeSpec> specs, IntFunction<List<Batch>> taskInputs) {
    startNextAttempt();
    List<CompletableFuture<List<List<String>>>> workers =
        IntStream.range(0, services.size())
            .mapToObj(worker -> Futures.supplyAsync(() -> runWorker(worker, specs, taskInputs)))
            .toList();
    return Futures.awaitAll(workers).stream().flatMap(List::stream).toList();
  }

  @Override
  public void close() {
    network.close();
  }

  private List<List<String>> runWorker(
      int worker, List<ExchangeSpec> specs, IntFunction<List<Batch>> taskInputs) {
    try (FragmentExchanges exchanges = openAttempt(worker, specs)) {
      List<List<String>> taskRows =
          Futures.awaitAll(
              IntStream.range(worker * tasksPerWorker, (worker + 1) * tasksPerWorker)
                  .mapToObj(
                      task ->
                          Futures.supplyAsync(
                              () -> runTask(exchanges, task, specs, taskInputs.apply(task))))
                  .toList());
      exchanges.finish();
      return taskRows;
    }
  }

  private List<String> runTask(
      FragmentExchanges exchanges, int task, List<ExchangeSpec> specs, List<Batch> input) {
    List<CompletableFuture<List<String>>> stages = new ArrayList<>();
    int laneCount = getLaneCount(task / tasksPerWorker);
    Queue<Batch> batches = new ConcurrentLinkedQueue<>(input);
    List<BatchReader> sources = Collections.nCopies(laneCount, batches::poll);
    // As in the executor, a stage's senders are open before its input starts.
    Iterator<List<BatchSink>> allSenders =
        specs.stream().map(spec -> exchanges.openSenders(spec.id(), task)).toList().iterator();
    for (ExchangeSpec spec : specs) {
      List<BatchSink> senders = allSenders.next();
      for (int lane = 0; lane < laneCount; lane++) {
        BatchReader source = sources.get(lane);
        BatchSink sender = senders.get(lane);
        stages.add(
            Futures.supplyAsync(
                () -> {
                  source.transferTo(sender);
                  sender.finish();
                  return List.of();
                }));
      }
      boolean receives =
          !(spec.routing() instanceof Routing.Broadcast) || task % tasksPerWorker == 0;
      sources =
          receives
              ? exchanges.openReceivers(spec.id(), task)
              : Collections.nCopies(laneCount, () -> null);
    }
    sources.forEach(output -> stages.add(Futures.supplyAsync(() -> TestRows.formatRows(output))));
    return Futures.awaitAll(stages).stream().flatMap(List::stream).toList();
  }
}
