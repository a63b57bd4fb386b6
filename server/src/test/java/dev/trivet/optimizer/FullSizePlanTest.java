package dev.trivet.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.exchange.RoutePrediction;
import dev.trivet.execution.MemoryPool;
import dev.trivet.io.Sizing;
import dev.trivet.io.control.CacheRatios;
import dev.trivet.io.disk.DiskRates;
import dev.trivet.node.ExecutionOptions;
import dev.trivet.optimizer.ClusterResources.Worker;
import dev.trivet.optimizer.estimate.Estimator;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Exchange;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.Routing;
import dev.trivet.plan.RuntimeFilter;
import dev.trivet.plan.TaskLayout;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Many workers with many lanes fit on no test machine, so this checks their plans and sizes. */
class FullSizePlanTest {
  private static final Sizing NODE = new Sizing(48_000_000_000L, 16);
  private static final double DISK_BYTES_PER_SECOND = 200e6;
  private static final double LINK_BYTES_PER_SECOND = 1.2e9;
  private static final double SEEK_SECONDS = 0.008;
  private static final double SEEK_BYTES = SEEK_SECONDS * DISK_BYTES_PER_SECOND;
  private static final double MESSAGE_CPU_SECONDS = 60e-6;

  /** A worker's lanes process this many rows in about a second. */
  private static final double ROWS_PER_WORKER_SECOND = 16 * 10e6;

  @ParameterizedTest
  @CsvSource({"240, true", "240, false", "1000, true", "1000, false"})
  void plansUseEveryCoreAndRelyOnNothingThatWorkersAbandon(int workerCount, boolean keyed) {
    TestPlanner planner = createPlanner(workerCount, keyed);
    for (int query = 1; query <= 12; query++) {
      OptimizedPlan plan = planner.planQuery(query);
      String name = "q%02d".formatted(query);
      // Lanes share their task's rows, so a task with a bucket has work for all of its cores.
      TaskLayout layout = plan.plan().layout();
      assertThat(layout.taskNodeIds()).as(name).doesNotHaveDuplicates().hasSize(workerCount);
      assertThat(IntStream.of(layout.scanTasks()).distinct()).as(name).hasSize(workerCount);
      assertThat(IntStream.of(layout.hashTasks()).distinct()).as(name).hasSize(workerCount);
      assertThat(plan.plan().memoryBytes())
          .as(name)
          .isLessThanOrEqualTo(MemoryPool.getSpillableBytes(NODE.memoryBytes()));
      for (Exchange exchange : TestPlanner.findNodes(plan, Exchange.class)) {
        assertThat(plan.prediction().rowCounts().get(exchange.id()))
            .as("%s: rows of %s", name, exchange.routing())
            .isLessThanOrEqualTo(getMaxRowCount(exchange.routing()));
      }
      for (Join join : TestPlanner.findNodes(plan, Join.class)) {
        List<RuntimeFilter> keyFilters =
            join.runtimeFilters().stream().filter(filter -> !filter.rangeOnly()).toList();
        if (!keyFilters.isEmpty()) {
          boolean hasAllKeys =
              join.isReplicated() || keyFilters.stream().anyMatch(RuntimeFilter::global);
          assertThat(countBuildRows(planner, plan, join) / (hasAllKeys ? 1 : workerCount))
              .as("%s: filter keys of join %d", name, join.id())
              .isLessThanOrEqualTo((double) Sizing.getMaxFilterKeyCount(NODE.memoryBytes()));
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {240, 1000})
  void requestsAndMessagesSuitTheirDevices(int workerCount) {
    int requestBytes = new DiskRates(DISK_BYTES_PER_SECOND, SEEK_SECONDS).getRequestBytes();
    for (int bytes : List.of(requestBytes, NODE.getBackgroundRequestBytes(requestBytes))) {
      assertThat(bytes / (bytes + SEEK_BYTES))
          .as("share of the sequential rate")
          .isGreaterThan(0.9);
    }
    // Two requests of ten columns on two disks.
    assertThat(NODE.getReadAheadBytes()).isGreaterThan(40L * requestBytes);
    assertThat(Sizing.getSpillBufferBytes(NODE.memoryBytes())).isGreaterThan(40L * requestBytes);

    RoutePrediction repartition =
        RoutePrediction.predictRepartition(
            NODE, workerCount, workerCount, ExecutionOptions.DEFAULT.minDirectBlockBytes());
    assertThat(repartition.hopCount()).isEqualTo(1);
    for (RoutePrediction route :
        List.of(repartition, RoutePrediction.predictBroadcast(NODE, workerCount))) {
      assertThat(LINK_BYTES_PER_SECOND / route.messageBytes() * MESSAGE_CPU_SECONDS)
          .as("cores that a full link's messages take")
          .isLessThan(NODE.laneCount() / 4.0);
    }
  }

  private static double getMaxRowCount(Routing routing) {
    return switch (routing) {
      case Routing.Lookup lookup -> getMaxRowCount(lookup.hash());
      case Routing.Gather _ -> ROWS_PER_WORKER_SECOND;
      case Routing.Broadcast broadcast -> (double) broadcast.maxRowCount();
      case Routing.Hash hash ->
          hash.owners() == Routing.Owners.FIRST_TASKS
              ? hash.taskCount() * ROWS_PER_WORKER_SECOND
              : Double.POSITIVE_INFINITY;
    };
  }

  /** Returns the rows of the nearest join or exchange of the build side, or else of its scan. */
  private static double countBuildRows(TestPlanner planner, OptimizedPlan plan, Join join) {
    for (PlanNode node = join.right(); ; node = node.children().getFirst()) {
      switch (node) {
        case Exchange exchange -> {
          return plan.prediction().rowCounts().get(exchange.id());
        }
        case Join source -> {
          return plan.prediction().rowCounts().get(source.id());
        }
        case PlanNode.Scan scan -> {
          CatalogSnapshot snapshot =
              CatalogSnapshot.of(planner.placement(), planner.tables(), List.of());
          return new Estimator(snapshot, List.of()).estimate(scan).rowCount();
        }
        case PlanNode.ReadOutput read -> {
          return plan.prediction().segments().stream()
              .filter(segment -> segment.fragmentId() == read.fragmentId())
              .toList()
              .getLast()
              .rowCount();
        }
        default -> {}
      }
    }
  }

  /** Returns a planner for 125 GB on each worker, of which every fifth has one disk. */
  private static TestPlanner createPlanner(int workerCount, boolean keyed) {
    TestPlanner small =
        TestPlanner.create(
            workerCount * 4 / 5,
            workerCount / 5,
            DISK_BYTES_PER_SECOND,
            LINK_BYTES_PER_SECOND,
            NODE.memoryBytes());
    List<Worker> workers =
        small.resources().workers().stream()
            .map(
                worker ->
                    new Worker(
                        worker.nodeId(),
                        NODE.laneCount(),
                        worker.diskBytesPerSecond(),
                        worker.linkBytesPerSecond(),
                        NODE.laneCount(),
                        worker.memoryBytes()))
            .toList();
    return new TestPlanner(
        SyntheticCatalog.createTables(keyed, workerCount * 125 / 30.0),
        small.placement(),
        new ClusterResources(workers, 1, SEEK_BYTES, CacheRatios.NONE),
        small.settings());
  }
}
