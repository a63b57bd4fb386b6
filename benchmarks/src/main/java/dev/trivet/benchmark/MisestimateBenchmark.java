package dev.trivet.benchmark;

import dev.trivet.benchmark.Workload.Query;
import java.io.IOException;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import tools.jackson.databind.json.JsonMapper;

/**
 * Makes the estimate of one join at a time 100 times too low and too high, and times the query
 * alternately with the well-informed plan.
 *
 * @param joins each the space-separated tables of a join
 * @param comparesFixedPlan whether the misled plan is also timed without re-planning
 */
public record MisestimateBenchmark(
    QueryBenchmark base, List<String> joins, boolean comparesFixedPlan) {
  private static final List<String> FACTORS = List.of("0.01", "100");

  /** Prints the report, and returns whether every answer was right. */
  public boolean run(String url, PrintWriter output) throws IOException, SQLException {
    output.println(
        "query   join and factor                informed_s misled_s  worst_s  ratio"
            + (comparesFixedPlan ? " fixed_plan_s" : ""));
    List<Double> ratios = new ArrayList<>();
    boolean isCorrect = true;
    try (Connection connection = base.connect(url)) {
      for (Query query : base.queries()) {
        QueryRuns runs = new QueryRuns(base, query, connection);
        setError(connection, "", true);
        runs.run(base.options().warmupCount());
        String informedPlan = describePlan(connection, query);
        for (String error : listErrors(query)) {
          setError(connection, error, true);
          if (describePlan(connection, query).equals(informedPlan)) {
            output.printf("%-7s %-30s same plan%n", query.name(), error);
          } else {
            ratios.add(measureError(runs, connection, error, output));
          }
        }
        isCorrect &= runs.reportFailure(output);
      }
    }
    if (!ratios.isEmpty()) {
      output.printf(
          Locale.ROOT,
          "misled over informed, across %d changed plans: median %.2f, worst %.2f%n",
          ratios.size(),
          Statistics.computeMedian(ratios),
          ratios.stream().max(Double::compare).orElseThrow());
    }
    return isCorrect;
  }

  private List<String> listErrors(Query query) {
    return joins.stream()
        .filter(join -> Arrays.stream(join.split(" +")).allMatch(table -> reads(query, table)))
        .flatMap(join -> FACTORS.stream().map(factor -> join + " = " + factor))
        .toList();
  }

  private double measureError(
      QueryRuns runs, Connection connection, String error, PrintWriter output) throws SQLException {
    QueryTimer informed = runs.startSeries();
    QueryTimer misled = runs.startSeries();
    QueryTimer fixed = runs.startSeries();
    for (int run = 0; run < base.options().runCount(); run++) {
      setError(connection, "", true);
      informed.run(false);
      setError(connection, error, true);
      misled.run(false);
      if (comparesFixedPlan) {
        setError(connection, error, false);
        fixed.run(false);
      }
    }
    double ratio = misled.getMedianSeconds() / informed.getMedianSeconds();
    output.printf(
        Locale.ROOT,
        "%-7s %-30s %10.2f %8.2f %8.2f %6.2f%s%n",
        runs.getQuery().name(),
        error,
        informed.getMedianSeconds(),
        misled.getMedianSeconds(),
        misled.getWorstSeconds(),
        ratio,
        comparesFixedPlan ? String.format(Locale.ROOT, " %12.2f", fixed.getMedianSeconds()) : "");
    return ratio;
  }

  private static boolean reads(Query query, String table) {
    return Pattern.compile("(?m)^[^-]*\\b" + Pattern.quote(table) + " ")
        .matcher(query.sql())
        .find();
  }

  private static void setError(Connection connection, String error, boolean replans)
      throws SQLException {
    Jdbc.execute(connection, "SET trivet.row_count_factors = " + Jdbc.quoteLiteral(error));
    Jdbc.execute(
        connection, "SET trivet.disabled_optimizations = '" + (replans ? "" : "replanning") + "'");
  }

  /** Returns the plan's stages without their estimates. */
  private static String describePlan(Connection connection, Query query) throws SQLException {
    String json = Jdbc.queryStrings(connection, "EXPLAIN (FORMAT JSON) " + query.sql()).getFirst();
    return JsonMapper.shared()
        .readTree(json)
        .findValues("stages")
        .toString()
        .replaceAll("  \\[[^]]*]", "");
  }
}
