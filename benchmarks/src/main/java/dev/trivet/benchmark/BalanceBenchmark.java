package dev.trivet.benchmark;

import dev.trivet.benchmark.ResourceUse.Resource;
import dev.trivet.benchmark.Workload.Query;
import java.io.IOException;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import tools.jackson.databind.JsonNode;

/**
 * Reports the busiest worker's use of each resource over the mean. A collection or a compilation in
 * one JVM is a large part of its CPU time in one run, so the report also sums several runs.
 */
public record BalanceBenchmark(QueryBenchmark base) {
  /** Prints the report, and returns whether every answer was right. */
  public boolean run(String url, PrintWriter output) throws IOException, SQLException {
    output.println("query   median_s   disk network    cpu bottleneck all_runs worst_run");
    boolean isCorrect = true;
    try (Connection connection = base.connect(url)) {
      for (Query query : base.queries()) {
        QueryRuns runs = new QueryRuns(base, query, connection);
        runs.run(base.options().warmupCount());
        double seconds = runs.run(base.options().runCount()).getMedianSeconds();
        List<JsonNode> plans = new ArrayList<>();
        for (int run = 0; run < base.options().runCount(); run++) {
          plans.add(ResourceUse.analyzeQuery(connection, query.sql()));
        }
        output.println(formatBalance(query, seconds, plans));
        isCorrect &= runs.reportFailure(output);
      }
    }
    return isCorrect;
  }

  private String formatBalance(Query query, double seconds, List<JsonNode> plans) {
    ResourceUse use = ResourceUse.sumRuns(plans);
    Resource bottleneck = use.findBottleneck(base.profile(), base.coreCount());
    return String.format(
        Locale.ROOT,
        "%-7s %8.2f %6.2f %7.2f %6.2f %10s %8.2f %9.2f",
        query.name(),
        seconds,
        use.diskSkew(),
        use.networkSkew(),
        use.cpuSkew(),
        bottleneck.getName(),
        use.getSkew(bottleneck),
        plans.stream()
            .mapToDouble(plan -> ResourceUse.sumRuns(List.of(plan)).getSkew(bottleneck))
            .max()
            .orElseThrow());
  }
}
