package dev.trivet.benchmark;

import dev.trivet.benchmark.Workload.Query;
import java.io.IOException;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;

/**
 * Joins Siltmark's sales to their lots by each kind of key, alternately with evenly spread keys and
 * with 30% of the sales moved to one lot. Both forms read the same columns and do the same work.
 */
public record HotKeyBenchmark(QueryBenchmark base) {
  private static final int HOT_PERCENT = 30;

  /** A join condition, in which the first argument is the lot of a sale. */
  private record KeyKind(String name, String condition) {
    Query createQuery(int hotPercent) {
      String lot = "(CASE WHEN s.basket_id % 100 < " + hotPercent + " THEN 7 ELSE s.lot_id END)";
      return new Query(
          "hot-" + name + "-" + hotPercent,
          "SELECT l.warehouse_code, count(*), sum(s.quantity * l.unit_cost) FROM sales s JOIN lots l ON "
              + condition.formatted(lot)
              + " GROUP BY 1");
    }
  }

  private static final List<KeyKind> KEY_KINDS =
      List.of(
          new KeyKind("integer", "%1$s = l.lot_id"),
          new KeyKind("string", "CAST(%1$s AS TEXT) = CAST(l.lot_id AS TEXT)"),
          new KeyKind(
              "composite", "%1$s / 4096 = l.lot_id / 4096 AND %1$s %% 4096 = l.lot_id %% 4096"));

  /** Prints the report, and returns whether every answer was right. */
  public boolean run(String url, PrintWriter output) throws IOException, SQLException {
    output.println("key         even_s  worst_s    hot_s  worst_s  ratio");
    boolean isCorrect = true;
    try (Connection connection = base.connect(url)) {
      for (KeyKind kind : KEY_KINDS) {
        QueryRuns even = new QueryRuns(base, kind.createQuery(0), connection);
        QueryRuns hot = new QueryRuns(base, kind.createQuery(HOT_PERCENT), connection);
        output.println(compareRuns(kind.name(), even.startSeries(), hot.startSeries()));
        isCorrect &= even.reportFailure(output);
        isCorrect &= hot.reportFailure(output);
      }
    }
    return isCorrect;
  }

  private String compareRuns(String name, QueryTimer even, QueryTimer hot) {
    for (int run = -base.options().warmupCount(); run < base.options().runCount(); run++) {
      even.run(run < 0);
      hot.run(run < 0);
    }
    return String.format(
        Locale.ROOT,
        "%-9s %8.2f %8.2f %8.2f %8.2f %6.2f",
        name,
        even.getMedianSeconds(),
        even.getWorstSeconds(),
        hot.getMedianSeconds(),
        hot.getWorstSeconds(),
        hot.getMedianSeconds() / even.getMedianSeconds());
  }
}
