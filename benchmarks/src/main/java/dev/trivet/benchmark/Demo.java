package dev.trivet.benchmark;

import dev.trivet.benchmark.DatasetLoader.Layout;
import dev.trivet.benchmark.Workload.Query;
import dev.trivet.cluster.LocalCluster;
import dev.trivet.cluster.Profile;
import dev.trivet.cluster.WorkloadDirectory;
import dev.trivet.loader.SqlUrl;
import java.io.IOException;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A tour of a small throttled cluster. It leaves no process or file behind. */
public record Demo(PrintWriter output) {
  private static final double SCALE_FACTOR = 0.1;
  private static final List<String> QUERY_NAMES = List.of("q01", "q09", "q07");
  private static final int SHOWN_ROW_COUNT = 3;

  /** Returns whether every answer was right. */
  public boolean run(int basePort) throws IOException, SQLException {
    Profile profile = Profile.read(WorkloadDirectory.findProfile("small-5"));
    output.printf(
        "Starting %d coordinators and %d workers, each its own process.%n",
        profile.coordinatorCount(), profile.getWorkerCount());
    try (ManagedCluster managed = ManagedCluster.start(null, profile, basePort)) {
      LocalCluster cluster = managed.getCluster();
      output.println("Generating the sales of Siltmark, a grocery chain.");
      Workload workload = new SiltmarkWorkload(SCALE_FACTOR, SiltmarkWorkload.DEFAULT_SEED);
      Dataset dataset = Dataset.prepare(workload, managed.getDirectory().resolve("dataset"));
      cluster.setThrottled(false);
      DatasetLoader loader = new DatasetLoader(cluster.getUrl(), dataset, Layout.KEYED);
      output.printf(
          "Loaded %,d rows, each on two workers.%n", loader.loadTables(loader.createTables()));
      output.println(
          "Throttling each disk and link. The workers measure their rates for the planner.");
      cluster.setThrottled(true);
      boolean isRight = showQueries(dataset, cluster.getUrl());
      output.println(
          isRight
              ? "Every answer equals the reference. Stopping the cluster."
              : "An answer was wrong. Stopping the cluster.");
      return isRight;
    }
  }

  private boolean showQueries(Dataset dataset, String url) throws IOException, SQLException {
    boolean isRight = true;
    try (Connection connection = SqlUrl.parse(url).connect()) {
      Jdbc.applySettings(connection, Map.of());
      for (Query query : dataset.workload().selectQueries(QUERY_NAMES)) {
        isRight &= showQuery(connection, query, dataset.getReferenceAnswer(query));
      }
    }
    output.println();
    return isRight;
  }

  private boolean showQuery(Connection connection, Query query, Answer expected)
      throws SQLException {
    output.printf("%n%s%n", query.sql());
    Answer answer = Answer.fetch(connection, query.sql());
    output.println(String.join(" | ", answer.columnNames()));
    answer.rows().stream()
        .limit(SHOWN_ROW_COUNT)
        .forEach(row -> output.println(String.join(" | ", row)));
    Optional<String> difference = new AnswerVerifier(query.sql(), expected).findDifference(answer);
    output.printf(
        "(%d rows, %s)%n%n",
        answer.rows().size(),
        difference.map(text -> "WRONG: " + text).orElse("equal to the reference"));
    Jdbc.queryStrings(connection, "EXPLAIN ANALYZE " + query.sql()).forEach(output::println);
    return difference.isEmpty();
  }
}
