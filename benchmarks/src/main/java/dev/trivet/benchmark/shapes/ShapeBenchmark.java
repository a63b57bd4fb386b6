package dev.trivet.benchmark.shapes;

import dev.trivet.benchmark.AnswerVerifier;
import dev.trivet.benchmark.Jdbc;
import dev.trivet.benchmark.QueryBenchmark;
import dev.trivet.benchmark.Workload.Query;
import dev.trivet.benchmark.shapes.ShapeResult.Outcome;
import dev.trivet.loader.SqlUrl;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Times each query with the default planner settings and with each variant, alternately, and
 * verifies every answer.
 *
 * @param clusterName the profile and the layout, which begin the name of each case
 * @param cutoff a variant's first run is stopped after this many times the default's time, and is
 *     then not repeated; 0 for never
 * @param resultsFile if given, gets each case's lines. Its cases are not run again, and the summary
 *     covers all of them.
 * @param chartDirectory if given, gets a chart of each case's utilization
 */
public record ShapeBenchmark(
    QueryBenchmark base,
    String clusterName,
    List<ShapeVariant> variants,
    double cutoff,
    @Nullable Path resultsFile,
    @Nullable Path chartDirectory) {
  /** Keeps the cutoff of a very short query clear of ordinary jitter. */
  private static final double CUTOFF_SLACK_SECONDS = 0.2;

  /** Prints the report, and returns whether every answer was right. */
  public boolean run(String url, PrintWriter output) throws IOException, SQLException {
    List<ShapeResult> results = readResults();
    output.println(ShapeResult.HEADER);
    results.forEach(result -> output.println(result.format()));
    Map<ShapeVariant, Connection> sessions = new LinkedHashMap<>();
    try {
      for (ShapeVariant variant :
          Stream.concat(Stream.of(ShapeVariant.DEFAULT), variants.stream()).toList()) {
        Connection session = SqlUrl.parse(url).connect();
        sessions.put(variant, session);
        Jdbc.applySettings(session, base.options().settings());
        for (String assignment : variant.assignments()) {
          Jdbc.execute(session, "SET trivet." + assignment);
        }
      }
      for (Query query : base.queries()) {
        if (results.stream().noneMatch(result -> result.caseName().equals(getCaseName(query)))) {
          results.addAll(runCase(query, sessions, url, output));
        }
      }
    } finally {
      for (Connection session : sessions.values()) {
        session.close();
      }
    }
    new ShapeSummary(results).format().forEach(output::println);
    return results.stream().noneMatch(result -> result.outcome() == Outcome.FAILED);
  }

  private List<ShapeResult> runCase(
      Query query, Map<ShapeVariant, Connection> sessions, String url, PrintWriter output)
      throws IOException, SQLException {
    AnswerVerifier verifier =
        new AnswerVerifier(query.sql(), base.dataset().getReferenceAnswer(query));
    List<ShapeTrial> trials = new ArrayList<>();
    for (Map.Entry<ShapeVariant, Connection> session : sessions.entrySet()) {
      trials.add(new ShapeTrial(query, verifier, session.getKey(), session.getValue()));
    }
    List<ShapeTrial> distinctTrials =
        trials.stream()
            .filter(trial -> findFirstWithSamePlan(trials, trial).equals(trial))
            .toList();
    runAlternately(distinctTrials);
    List<ShapeResult> results = new ArrayList<>();
    for (ShapeTrial trial : trials) {
      if (trial.getFailure() != null) {
        output.println(
            query.name() + " " + trial.getVariant().name() + " FAILED: " + trial.getFailure());
      }
      ShapeResult result = findFirstWithSamePlan(trials, trial).createResult(getCaseName(query));
      results.add(distinctTrials.contains(trial) ? result : result.copyFor(trial.getVariant()));
    }
    writeResults(results, output);
    if (chartDirectory != null) {
      new UtilizationReport(url, base.profile().getWorkerCount(), output)
          .write(
              query.sql(),
              distinctTrials.stream()
                  .filter(trial -> trial.getOutcome() == Outcome.MEASURED)
                  .toList(),
              chartDirectory.resolve(getCaseName(query).replace('/', '-') + ".svg"));
    }
    return results;
  }

  /** The first trial is the default's. */
  private void runAlternately(List<ShapeTrial> trials) throws SQLException {
    ShapeTrial chosen = trials.getFirst();
    for (int pass = 0; pass < base.options().warmupCount(); pass++) {
      chosen.run(true);
    }
    for (int run = 0; run < base.options().runCount(); run++) {
      chosen.run(false);
      for (ShapeTrial trial : trials.subList(1, trials.size())) {
        if (run == 0 && cutoff > 0 && Double.isFinite(chosen.getMedianSeconds())) {
          trial.runWithTimeout(cutoff * chosen.getMedianSeconds() + CUTOFF_SLACK_SECONDS);
        } else {
          trial.run(false);
        }
      }
    }
  }

  private String getCaseName(Query query) {
    return (clusterName + "/" + query.name()).replaceAll("\\s", "_");
  }

  private static ShapeTrial findFirstWithSamePlan(List<ShapeTrial> trials, ShapeTrial trial) {
    return trials.stream().filter(trial::hasSamePlan).findFirst().orElseThrow();
  }

  private void writeResults(List<ShapeResult> results, PrintWriter output) throws IOException {
    List<String> lines = results.stream().map(ShapeResult::format).toList();
    lines.forEach(output::println);
    if (resultsFile != null) {
      Files.write(resultsFile, lines, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }
  }

  private List<ShapeResult> readResults() throws IOException {
    List<String> lines =
        resultsFile != null && Files.exists(resultsFile)
            ? Files.readAllLines(resultsFile)
            : List.of();
    return new ArrayList<>(lines.stream().map(ShapeResult::parse).toList());
  }
}
