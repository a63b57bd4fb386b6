package dev.trivet.benchmark;

import dev.trivet.benchmark.ResourceUse.Resource;
import dev.trivet.benchmark.Workload.Query;
import dev.trivet.cluster.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;

/** Times each query before, during and after a {@link Slowdown} of each of {@code resources}. */
public record SlowdownBenchmark(QueryBenchmark base, List<Resource> resources) {
  /** The runs after a change that are reported singly. The timed runs start with the third. */
  private static final int ADAPTING_RUN_COUNT = 2;

  /** A recovery is noticed by a probe, which follows a query. */
  private static final int RECOVERING_RUN_COUNT = 3;

  /** Prints the report, and returns whether every answer was right. */
  public boolean run(LocalCluster cluster, PrintWriter output) throws IOException, SQLException {
    List<Slowdown> slowdowns = resources.stream().map(r -> Slowdown.create(r, cluster)).toList();
    output.println(
        "query   slowed  before_s  first_s second_s adapted_s  worst_s allowed_s  ratio recovered_s  worst_s");
    boolean isCorrect = true;
    try (Connection connection = base.connect(cluster.getUrl())) {
      for (Query query : base.queries()) {
        QueryRuns runs = new QueryRuns(base, query, connection);
        runs.run(base.options().warmupCount());
        for (Slowdown slowdown : slowdowns) {
          output.println(measureSlowdown(runs, slowdown, cluster));
        }
        isCorrect &= runs.reportFailure(output);
      }
    }
    return isCorrect;
  }

  private String measureSlowdown(QueryRuns runs, Slowdown slowdown, LocalCluster cluster)
      throws SQLException {
    int runCount = base.options().runCount();
    double beforeSeconds = runs.run(runCount).getMedianSeconds();
    double allowedSeconds = beforeSeconds * computeRooflineRatio(runs.measureUse(), slowdown);
    QueryTimer adapting;
    QueryTimer adapted;
    try {
      slowdown.apply(cluster);
      adapting = runs.run(ADAPTING_RUN_COUNT);
      adapted = runs.run(runCount);
    } finally {
      slowdown.revert(cluster);
    }
    runs.run(RECOVERING_RUN_COUNT);
    QueryTimer recovered = runs.run(runCount);
    return String.format(
        Locale.ROOT,
        "%-7s %-7s %8.2f %8.2f %8.2f %9.2f %8.2f %9.2f %6.2f %11.2f %8.2f",
        runs.getQuery().name(),
        slowdown.resource().getName(),
        beforeSeconds,
        adapting.getFirstSeconds(),
        adapting.getLastSeconds(),
        adapted.getMedianSeconds(),
        adapted.getWorstSeconds(),
        allowedSeconds,
        adapted.getMedianSeconds() / allowedSeconds,
        recovered.getMedianSeconds(),
        recovered.getWorstSeconds());
  }

  /** Returns the query's roofline with the remaining capacity over that with the full capacity. */
  private double computeRooflineRatio(ResourceUse use, Slowdown slowdown) {
    double rooflineSeconds = use.computeRooflineSeconds(base.profile(), base.coreCount());
    double slowedSeconds =
        use.computeBusySeconds(slowdown.resource(), base.profile(), base.coreCount())
            / slowdown.remainingFraction();
    return Math.max(1, slowedSeconds / rooflineSeconds);
  }
}
