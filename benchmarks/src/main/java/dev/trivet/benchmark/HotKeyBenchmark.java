package dev.trivet.benchmark;

import dev.trivet.benchmark.Workload.Query;
import java.io.IOException;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;

/** Times the two queries of each pair of a {@link HotKeyWorkload} alternately. */
public record HotKeyBenchmark(QueryBenchmark base) {
  /** Prints the report, and returns whether every answer was right. */
  public boolean run(String url, PrintWriter output) throws IOException, SQLException {
    output.println("query           even_s  worst_s    hot_s  worst_s  ratio");
    List<Query> queries = base.dataset().workload().getQueries();
    boolean isCorrect = true;
    try (Connection connection = base.connect(url)) {
      for (int index = 0; index < queries.size(); index += 2) {
        if (base.queries().contains(queries.get(index + 1))) {
          QueryRuns even = new QueryRuns(base, queries.get(index), connection);
          QueryRuns hot = new QueryRuns(base, queries.get(index + 1), connection);
          output.println(compareRuns(hot.getQuery(), even.startSeries(), hot.startSeries()));
          isCorrect &= even.reportFailure(output);
          isCorrect &= hot.reportFailure(output);
        }
      }
    }
    return isCorrect;
  }

  private String compareRuns(Query hotQuery, QueryTimer even, QueryTimer hot) {
    for (int run = -base.options().warmupCount(); run < base.options().runCount(); run++) {
      even.run(run < 0);
      hot.run(run < 0);
    }
    return String.format(
        Locale.ROOT,
        "%-13s %8.2f %8.2f %8.2f %8.2f %6.2f",
        hotQuery.name(),
        even.getMedianSeconds(),
        even.getWorstSeconds(),
        hot.getMedianSeconds(),
        hot.getWorstSeconds(),
        hot.getMedianSeconds() / even.getMedianSeconds());
  }
}
