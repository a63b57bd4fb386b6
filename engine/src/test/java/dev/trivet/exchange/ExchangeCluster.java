package dev.trivet.exchange;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.TestNetwork;
import dev.trivet.io.Transport;
import dev.trivet.plan.LaneLayout;
import dev.trivet.plan.Routing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Workers in one process that run a chain of exchanges, each feeding the next. */
final class ExchangeCluster implements AutoCloseable {
  static final int BUCKET_COUNT = 64;
  static final int BATCH_ROW_COUNT = 100;

  private final TestNetwork network = new TestNetwork();
  private final List<Transport> transports = new ArrayList<>();
  private final List<ExchangeService> services = new ArrayList<>();
  private final LaneLayout layout;
  private final int lanesPerWorker;
  private long attemptId;
  private boolean compressesBlocks;
  private int minDirectBlockBytes = 500;

  ExchangeCluster(int workerCount, int lanesPerWorker, int bufferBytes) {
    this.lanesPerWorker = lanesPerWorker;
    List<String> laneNodeIds = new ArrayList<>();
    for (int worker = 0; worker < workerCount; worker++) {
      Transport transport = network.addNode("worker-" + worker);
      transports.add(transport);
      services.add(new ExchangeService(transport, bufferBytes));
      laneNodeIds.addAll(Collections.nCopies(lanesPerWorker, transport.getNodeId()));
    }
    int laneCount = laneNodeIds.size();
    layout =
        new LaneLayout(
            laneNodeIds,
            IntStream.range(0, BUCKET_COUNT).map(bucket -> bucket % laneCount).toArray(),
            IntStream.range(0, BUCKET_COUNT).map(bucket -> bucket / 2 % laneCount).toArray());
  }

  void setMinDirectBlockBytes(int byteCount) {
    minDirectBlockBytes = byteCount;
  }

  void enableCompression() {
    compressesBlocks = true;
  }

  LaneLayout getLayout() {
    return layout;
  }

  Transport getTransport(int worker) {
    return transports.get(worker);
  }

  int getOpenAttemptCount() {
    return services.stream().mapToInt(ExchangeService::getOpenAttemptCount).sum();
  }

  FragmentExchanges openAttempt(int worker, List<ExchangeSpec> specs) {
    return services
        .get(worker)
        .open(
            attemptId,
            layout,
            specs,
            new ExchangeOptions(BATCH_ROW_COUNT, minDirectBlockBytes, compressesBlocks),
            new IoAccount());
  }

  /** Sends each lane's input through all exchanges. Returns the rows that each lane ends with. */
  List<List<String>> runChain(List<ExchangeSpec> specs, IntFunction<List<Batch>> laneInputs) {
    attemptId++;
    List<CompletableFuture<List<List<String>>>> workers =
        IntStream.range(0, services.size())
            .mapToObj(worker -> Futures.supplyAsync(() -> runWorker(worker, specs, laneInputs)))
            .toList();
    return Futures.awaitAll(workers).stream().flatMap(List::stream).toList();
  }

  @Override
  public void close() {
    network.close();
  }

  private List<List<String>> runWorker(
      int worker, List<ExchangeSpec> specs, IntFunction<List<Batch>> laneInputs) {
    try (FragmentExchanges exchanges = openAttempt(worker, specs)) {
      List<List<String>> laneRows =
          Futures.awaitAll(
              IntStream.range(worker * lanesPerWorker, (worker + 1) * lanesPerWorker)
                  .mapToObj(
                      lane ->
                          Futures.supplyAsync(
                              () -> runLane(exchanges, lane, specs, laneInputs.apply(lane))))
                  .toList());
      exchanges.finish();
      return laneRows;
    }
  }

  private List<String> runLane(
      FragmentExchanges exchanges, int lane, List<ExchangeSpec> specs, List<Batch> input) {
    List<CompletableFuture<List<String>>> stages = new ArrayList<>();
    BatchReader source = TestRows.createReader(input);
    for (ExchangeSpec spec : specs) {
      BatchReader stageSource = source;
      stages.add(
          Futures.supplyAsync(
              () -> {
                BatchSink sender = exchanges.openSender(spec.id(), lane);
                stageSource.transferTo(sender);
                sender.finish();
                return List.of();
              }));
      boolean receives =
          !(spec.routing() instanceof Routing.Broadcast) || lane % lanesPerWorker == 0;
      source = receives ? exchanges.openReceiver(spec.id(), lane) : () -> null;
    }
    BatchReader output = source;
    stages.add(Futures.supplyAsync(() -> TestRows.formatRows(output)));
    return Futures.awaitAll(stages).getLast();
  }
}
