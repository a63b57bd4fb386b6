package dev.trivet.benchmark.faults;

import dev.trivet.benchmark.Jdbc;
import dev.trivet.benchmark.ManagedCluster;
import dev.trivet.benchmark.NewSales;
import dev.trivet.benchmark.TrafficClient;
import dev.trivet.benchmark.TrafficClient.Outcome;
import dev.trivet.benchmark.TrafficPattern.Arrival;
import dev.trivet.cluster.ClusterNode;
import dev.trivet.cluster.LocalCluster;
import dev.trivet.cluster.StatusReport.NodeStatus;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.loader.SqlUrl;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalDouble;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Sends arrivals while one node fails, and then restores the node. */
final class RecoveryTrials {
  static final int CONNECTION_COUNT = 100;
  private static final String PROBE_QUERY = "SELECT count(*) FROM stores";

  /**
   * One run with a fault.
   *
   * @param outageSeconds after a coordinator's fault, the time until a new connection's answer
   */
  record Result(long faultNanos, List<Outcome> outcomes, OptionalDouble outageSeconds) {}

  private final LocalCluster cluster;
  private final NewSales newSales;
  private final RecoveryBenchmark.Options options;
  private final RandomGenerator random;
  private final NodeFaults faults;
  private final List<ClusterNode> localWorkers;
  private final Clock clock = Clock.getSystemClock();

  RecoveryTrials(
      ManagedCluster managed,
      NewSales newSales,
      RecoveryBenchmark.Options options,
      RandomGenerator random) {
    this.newSales = newSales;
    this.options = options;
    this.random = random;
    cluster = managed.getCluster();
    faults = new NodeFaults(new ProcessTarget(managed));
    localWorkers = cluster.getWorkers().stream().filter(ClusterNode::isLocal).toList();
    if (localWorkers.isEmpty()
        || cluster.getCoordinators().stream().filter(ClusterNode::isLocal).count() < 3) {
      throw new TrivetException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "signals reach only local nodes, so this host must run 3 coordinators and a worker");
    }
  }

  TrafficClient connectClient(String url) throws SQLException {
    return new TrafficClient(url, newSales, CONNECTION_COUNT, options.settings());
  }

  /** The fault begins {@code faultSeconds} after the first arrival, and outlasts all queries. */
  Result runTrial(FaultKind kind, List<Arrival> arrivals, double faultSeconds)
      throws IOException, SQLException {
    boolean strikesLeader = kind.getScope() == FaultKind.Scope.COORDINATOR;
    String nodeId =
        strikesLeader
            ? findLeaderId()
            : localWorkers.get(random.nextInt(localWorkers.size())).getNodeId();
    try (TrafficClient client = connectClient(getUrlWithout(nodeId))) {
      CompletableFuture<TrafficClient.Results> results =
          Futures.supplyAsync(() -> client.sendArrivals(arrivals, options.timeFactor()));
      clock.sleep(Duration.ofNanos((long) (faultSeconds * 1e9)));
      long faultNanos = System.nanoTime();
      FaultInjector.Remedy remedy = faults.injectFault(kind, nodeId);
      try {
        OptionalDouble outageSeconds =
            strikesLeader ? OptionalDouble.of(measureOutage(faultNanos)) : OptionalDouble.empty();
        List<Outcome> outcomes = Futures.await(results).outcomes();
        faults.awaitFailureTimeout(faultNanos);
        return new Result(faultNanos, outcomes, outageSeconds);
      } finally {
        remedy.heal();
        cluster.awaitReady();
      }
    }
  }

  /** Connects with all hosts in the URL, as a client that has lost its coordinator does. */
  private double measureOutage(long faultNanos) throws SQLException {
    try (Connection connection =
        Jdbc.disableResultCache(SqlUrl.parse(cluster.getUrl()).connect())) {
      Jdbc.execute(connection, PROBE_QUERY);
      return (System.nanoTime() - faultNanos) / 1e9;
    }
  }

  private String findLeaderId() {
    return cluster.getStatus().nodes().stream()
        .filter(NodeStatus::isLeader)
        .findAny()
        .orElseThrow(() -> new TrivetException(SqlState.CANNOT_CONNECT_NOW, "no coordinator leads"))
        .nodeId();
  }

  /** A statement ends with its own coordinator, so the timed ones use the others. */
  private String getUrlWithout(String nodeId) {
    String hosts =
        cluster.getCoordinators().stream()
            .filter(node -> !node.getNodeId().equals(nodeId))
            .map(node -> node.address().host() + ":" + node.sqlPort())
            .collect(Collectors.joining(","));
    return cluster.getUrl().replaceFirst("@[^/]*/", "@" + hosts + "/");
  }
}
