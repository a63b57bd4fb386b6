package dev.trivet.benchmark;

import dev.trivet.benchmark.Workload.Query;
import dev.trivet.cluster.Profile;
import dev.trivet.loader.SqlUrl;
import java.io.IOException;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** Times queries one at a time on a loaded cluster, and verifies every answer. */
public record QueryBenchmark(
    Dataset dataset, List<Query> queries, Profile profile, int coreCount, Options options) {
  /**
   * How the queries run.
   *
   * @param warmupCount untimed passes over all queries, before the first timed run
   * @param settings the session's settings, applied after {@code trivet.buffer_cache = off}
   * @param comparesDuckDb whether DuckDB, with its tables loaded, runs after each of Trivet's runs
   */
  public record Options(
      int warmupCount, int runCount, Map<String, String> settings, boolean comparesDuckDb) {}

  private record Case(Query query, QueryTimer trivet, @Nullable QueryTimer duckDb) {
    void run(boolean isWarmup) {
      trivet.run(isWarmup);
      if (duckDb != null) {
        duckDb.run(isWarmup);
      }
    }
  }

  /** Prints the report, and returns whether every answer was right. */
  public boolean run(String url, ProcessMeter meter, PrintWriter output)
      throws IOException, SQLException {
    try (Connection trivet = connect(url);
        Connection duckDb = options.comparesDuckDb() ? dataset.loadDuckDb() : null) {

      List<Case> cases = new ArrayList<>();
      for (Query query : queries) {
        AnswerVerifier verifier =
            new AnswerVerifier(query.sql(), dataset.getReferenceAnswer(query));
        cases.add(
            new Case(
                query,
                new QueryTimer(query, verifier, trivet, meter::getCpuTime),
                duckDb == null
                    ? null
                    : new QueryTimer(query, verifier, duckDb, QueryBenchmark::getOwnCpuTime)));
      }
      return runCases(
          cases,
          trivet,
          new BenchmarkReport(profile, coreCount, options.comparesDuckDb(), meter, output));
    }
  }

  /** Opens a session with the benchmark's settings. */
  Connection connect(String url) throws SQLException {
    Connection connection = SqlUrl.parse(url).connect();
    try {
      Jdbc.applySettings(connection, options.settings());
      return connection;
    } catch (SQLException error) {
      connection.close();
      throw error;
    }
  }

  private boolean runCases(List<Case> cases, Connection trivet, BenchmarkReport report) {
    for (int pass = 0; pass < options.warmupCount(); pass++) {
      cases.forEach(next -> next.run(true));
    }
    report.printHeader();
    for (Case next : cases) {
      for (int run = 0; run < options.runCount(); run++) {
        next.run(false);
      }
      reportCase(next, trivet, report);
    }
    report.printSummary();
    return !report.hasFailure();
  }

  private static void reportCase(Case finished, Connection trivet, BenchmarkReport report) {
    Query query = finished.query();
    String failure = finished.trivet().getFailure();
    if (failure != null) {
      report.printFailure(query.name(), failure);
      return;
    }
    try {
      String plan = Jdbc.queryStrings(trivet, "EXPLAIN (FORMAT JSON) " + query.sql()).getFirst();
      report.printQuery(
          query.name(),
          finished.trivet(),
          JsonMapper.shared().readTree(plan).required("predicted_seconds").asDouble(),
          ResourceUse.measure(trivet, query.sql()),
          finished.duckDb());
    } catch (SQLException error) {
      // The run under EXPLAIN ANALYZE can exceed a timeout that the timed runs met.
      report.printFailure(query.name(), error.getSQLState() + " " + error.getMessage());
    }
  }

  private static Duration getOwnCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
  }
}
