package dev.trivet.benchmark.faults;

import dev.trivet.benchmark.Jdbc;
import dev.trivet.benchmark.faults.FaultInjector.Remedy;
import dev.trivet.cluster.ClusterNode;
import dev.trivet.cluster.LocalCluster;
import dev.trivet.io.Clock;
import dev.trivet.io.control.IoControl.SetRates;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;

/** One occurrence of a {@link Scenario}. Closing it restores the workers. */
final class ScenarioInjector implements AutoCloseable {
  private static final int RATE_DIVISOR = 4;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration TIMEOUT = Duration.ofHours(1);

  private final LocalCluster cluster;
  private final Connection connection;
  private final Scenario scenario;
  private final SectionMap sections;
  private final List<String> lostIds;
  private final ClusterNode slowWorker;
  private final List<Remedy> remedies = new ArrayList<>();

  /** Chooses the workers, and injects nothing yet. */
  ScenarioInjector(LocalCluster cluster, Connection connection, Scenario scenario, Random random) {
    this.cluster = cluster;
    this.connection = connection;
    this.scenario = scenario;
    sections = new SectionMap(cluster);
    List<ClusterNode> workers = new ArrayList<>(cluster.getWorkers());
    Collections.shuffle(workers, random);
    ClusterNode lost = workers.getFirst();
    lostIds =
        workers.stream()
            .filter(worker -> Objects.equals(worker.address().rack(), lost.address().rack()))
            .limit(scenario == Scenario.LOST_RACK ? workers.size() : 1)
            .map(ClusterNode::getNodeId)
            .toList();
    boolean needsPartner = scenario == Scenario.SLOW_PARTNER;
    slowWorker =
        Collections.max(
            workers.subList(1, workers.size()),
            Comparator.comparing(
                worker ->
                    sections.arePartners(worker.getNodeId(), lost.getNodeId()) == needsPartner));
  }

  SectionMap.Roofline computeRoofline() {
    return sections.computeRoofline(lostIds, scenario == Scenario.EMPTY_WORKER);
  }

  void injectFaults() throws IOException {
    NodeFaults.runOnAll(lostIds, nodeId -> cluster.getNode(nodeId).kill());
    remedies.add(() -> lostIds.forEach(cluster::startNode));
    long diskRate = slowWorker.hardware().throttles().diskBytesPerSecond();
    long linkRate = slowWorker.hardware().throttles().linkBytesPerSecond();
    switch (scenario) {
      case SLOW_CPU, SLOW_PARTNER -> remedies.add(new DutyCycle(slowWorker)::stopSignals);
      case SLOW_DISK ->
          setRates(new SetRates(diskRate / RATE_DIVISOR, null), new SetRates(diskRate, null));
      case SLOW_LINK ->
          setRates(new SetRates(null, linkRate / RATE_DIVISOR), new SetRates(null, linkRate));
      case EMPTY_WORKER -> {
        remedies.clear();
        new NodeFiles(cluster.getNode(lostIds.getFirst()).getDataDirectories()).eraseFiles();
        cluster.startNode(lostIds.getFirst());
      }
      case LOST_RACK -> {}
    }
  }

  /** Waits until the leader has chosen substitutes, or has noticed the empty worker's exit. */
  void awaitRepairStart() throws SQLException {
    waitUntilLostWorkers(
        scenario == Scenario.EMPTY_WORKER
            ? "bool_or(state <> 'ready')"
            : "bool_or(bucket_count = 0)");
  }

  /** Waits until the catalog names two copies of every section on running workers. */
  void awaitTwoCopies() throws SQLException {
    waitUntilLostWorkers(
        scenario == Scenario.EMPTY_WORKER ? "bool_and(state = 'ready')" : "sum(bucket_count) = 0");
    waitUntilTrue("SELECT sum(under_replicated_load_count) = 0 FROM system.tables");
  }

  @Override
  public void close() throws IOException, SQLException {
    for (Remedy remedy : remedies.reversed()) {
      remedy.heal();
    }
    waitUntilLostWorkers("bool_and(state = 'ready' AND bucket_count > 0)");
    waitUntilTrue("SELECT sum(moving_load_count) = 0 FROM system.tables");
    waitUntilTrue("SELECT NOT bool_or(is_degraded) FROM system.nodes");
  }

  private void setRates(SetRates slowRates, SetRates normalRates) {
    cluster.call(slowWorker.getNodeId(), slowRates);
    remedies.add(() -> cluster.call(slowWorker.getNodeId(), normalRates));
  }

  private void waitUntilLostWorkers(String aggregate) throws SQLException {
    String ids = lostIds.stream().map(Jdbc::quoteLiteral).collect(Collectors.joining(", "));
    waitUntilTrue("SELECT %s FROM system.nodes WHERE node_id IN (%s)".formatted(aggregate, ids));
  }

  private void waitUntilTrue(String sql) throws SQLException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!Jdbc.queryStrings(connection, sql).equals(List.of("t"))) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new SQLException("not true after %d s: %s".formatted(TIMEOUT.toSeconds(), sql));
      }
      Clock.getSystemClock().sleep(POLL_INTERVAL);
    }
  }
}
