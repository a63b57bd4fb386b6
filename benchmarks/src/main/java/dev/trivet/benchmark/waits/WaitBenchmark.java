package dev.trivet.benchmark.waits;

import dev.trivet.benchmark.Jdbc;
import dev.trivet.benchmark.Workload.Query;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Runs queries under EXPLAIN ANALYZE, saves each profile, and reports each query's median run.
 *
 * @param outputDirectory receives {@code QUERY-RUN.json} and {@code report.md}
 * @param log receives a line for each run
 */
public record WaitBenchmark(int warmupCount, int runCount, Path outputDirectory, PrintWriter log) {
  /** Prints the report, and returns whether all queries succeeded. */
  public boolean runQueries(Connection connection, List<Query> queries, PrintWriter output)
      throws IOException {
    Files.createDirectories(outputDirectory);
    List<QueryWaits> results = new ArrayList<>();
    List<String> failures = new ArrayList<>();
    for (Query query : queries) {
      try {
        results.add(QueryWaits.selectMedian(query.name(), analyzeQuery(connection, query)));
      } catch (SQLException e) {
        failures.add("%s failed: %s".formatted(query.name(), e.getMessage()));
        log.println(failures.getLast());
      }
      // A run that is ended early leaves the report of the queries so far.
      Files.writeString(outputDirectory.resolve("report.md"), WaitReport.format(results, failures));
    }
    output.print(WaitReport.format(results, failures));
    output.flush();
    return failures.isEmpty();
  }

  private List<JsonNode> analyzeQuery(Connection connection, Query query)
      throws SQLException, IOException {
    List<JsonNode> plans = new ArrayList<>();
    for (int run = 1 - warmupCount; run <= runCount; run++) {
      String json =
          Jdbc.queryStrings(connection, "EXPLAIN (ANALYZE, FORMAT JSON) " + query.sql()).getFirst();
      JsonNode plan = JsonMapper.shared().readTree(json);
      log.printf(
          "%s, %s: %.2f s%n",
          query.name(),
          run > 0 ? "run " + run : "warm-up",
          plan.path("elapsed_seconds").asDouble());
      if (run > 0) {
        Files.writeString(outputDirectory.resolve("%s-%d.json".formatted(query.name(), run)), json);
        plans.add(plan);
      }
    }
    return plans;
  }
}
