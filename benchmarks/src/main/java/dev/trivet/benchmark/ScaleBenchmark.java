package dev.trivet.benchmark;

import dev.trivet.benchmark.Workload.Query;
import dev.trivet.cluster.ClusterNode;
import dev.trivet.cluster.LocalCluster;
import dev.trivet.io.control.IoControl.Counters;
import dev.trivet.loader.SqlUrl;
import java.io.IOException;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToDoubleFunction;

/** Measures what each query costs a loaded cluster in time, messages, connections and CPU. */
public record ScaleBenchmark(QueryBenchmark base, LocalCluster cluster) {
  /** Prints and returns one result for each query. */
  public List<ScaleResult> run(PrintWriter output) throws IOException, SQLException {
    try (Connection connection = SqlUrl.parse(cluster.getUrl()).connect()) {
      Jdbc.applySettings(connection, base.options().settings());
      List<QueryTimer> timers = new ArrayList<>();
      for (Query query : base.queries()) {
        AnswerVerifier verifier =
            new AnswerVerifier(query.sql(), base.dataset().getReferenceAnswer(query));
        timers.add(new QueryTimer(query, verifier, connection, () -> Duration.ZERO));
      }
      for (int pass = 0; pass < base.options().warmupCount(); pass++) {
        timers.forEach(timer -> timer.run(true));
      }
      output.println(ScaleResult.HEADER);
      List<ScaleResult> results = new ArrayList<>();
      for (int i = 0; i < timers.size(); i++) {
        results.add(measureQuery(base.queries().get(i).name(), timers.get(i)));
        String failure = timers.get(i).getFailure();
        output.println(results.getLast().format() + (failure == null ? "" : " FAILED: " + failure));
      }
      return results;
    }
  }

  private ScaleResult measureQuery(String name, QueryTimer timer) {
    Map<String, Counters> before = cluster.getCounters();
    for (int run = 0; run < base.options().runCount(); run++) {
      timer.run(false);
    }
    Interval runs = new Interval(before, cluster.getCounters(), base.options().runCount());
    List<ClusterNode> nodes = cluster.getNodes();
    // Each node also has a connection to this process, and sent it one reply in the interval.
    double peerCount = sumCounters(runs.after, nodes, counters -> counters.connectionCount() - 1);
    return new ScaleResult(
        cluster.getWorkers().size(),
        name,
        timer.getMedianSeconds(),
        Math.round(
            runs.computeMean(nodes, Counters::sentFrameCount)
                - (double) nodes.size() / runs.runCount),
        Math.round(peerCount / 2),
        runs.computeMean(cluster.getCoordinators(), Counters::cpuSeconds),
        Math.round(runs.computeMean(cluster.getCoordinators(), Counters::controlBytes)),
        runs.computeMean(cluster.getWorkers(), Counters::cpuSeconds));
  }

  private record Interval(Map<String, Counters> before, Map<String, Counters> after, int runCount) {
    /** Returns the increase for each run, over those of {@code nodes} that answered both times. */
    double computeMean(List<ClusterNode> nodes, ToDoubleFunction<Counters> counter) {
      List<ClusterNode> answered =
          nodes.stream()
              .filter(
                  node ->
                      before.containsKey(node.getNodeId()) && after.containsKey(node.getNodeId()))
              .toList();
      return (sumCounters(after, answered, counter) - sumCounters(before, answered, counter))
          / runCount;
    }
  }

  private static double sumCounters(
      Map<String, Counters> counters, List<ClusterNode> nodes, ToDoubleFunction<Counters> counter) {
    return nodes.stream()
        .map(node -> counters.get(node.getNodeId()))
        .filter(Objects::nonNull)
        .mapToDouble(counter)
        .sum();
  }
}
