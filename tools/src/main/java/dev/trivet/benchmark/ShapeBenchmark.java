package dev.trivet.benchmark;

import dev.trivet.benchmark.ShapeResult.Outcome;
import dev.trivet.benchmark.Workload.Query;
import dev.trivet.loader.SqlUrl;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Times each query with the default planner settings and with each variant, alternately, and
 * verifies every answer.
 *
 * @param cutoff a variant's run is stopped after this many times the default's time; 0 for never
 * @param resultsFile if given, gets each query's lines, and the queries that it has are not run
 *     again
 */
public record ShapeBenchmark(
    QueryBenchmark base, List<ShapeVariant> variants, double cutoff, @Nullable Path resultsFile) {
  /** Keeps the cutoff of a very short query clear of ordinary jitter. */
  private static final double CUTOFF_SLACK_SECONDS = 0.2;

  /** Prints the report, and returns whether every answer was right. */
  public boolean run(String url, PrintWriter output) throws IOException, SQLException {
    List<ShapeResult> results = readEarlierResults();
    output.println(ShapeResult.HEADER);
    results.forEach(result -> output.println(result.format()));
    Map<ShapeVariant, Connection> sessions = new EnumMap<>(ShapeVariant.class);
    try {
      for (ShapeVariant variant : ShapeVariant.values()) {
        if (variant == ShapeVariant.DEFAULT || variants.contains(variant)) {
          Connection session = SqlUrl.parse(url).connect();
          sessions.put(variant, session);
          Jdbc.applySettings(session, base.options().settings());
          Jdbc.execute(session, variant.getScript());
        }
      }
      for (Query query : base.queries()) {
        if (results.stream().noneMatch(result -> result.queryName().equals(query.name()))) {
          results.addAll(reportResults(compareVariants(query, sessions, output), output));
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

  private List<ShapeResult> compareVariants(
      Query query, Map<ShapeVariant, Connection> sessions, PrintWriter output)
      throws IOException, SQLException {
    AnswerVerifier verifier =
        new AnswerVerifier(query.sql(), base.dataset().getReferenceAnswer(query));
    List<ShapeTrial> trials = new ArrayList<>();
    for (Map.Entry<ShapeVariant, Connection> session : sessions.entrySet()) {
      trials.add(new ShapeTrial(query, verifier, session.getKey(), session.getValue()));
    }
    List<ShapeTrial> distinctTrials =
        trials.stream()
            .filter(trial -> findFirstWithSamePlan(trials, trial) == trials.indexOf(trial))
            .toList();
    runAlternately(distinctTrials);
    List<ShapeResult> results = new ArrayList<>();
    for (ShapeTrial trial : trials) {
      if (trial.getFailure() != null) {
        output.println(query.name() + " " + trial.getVariant() + " FAILED: " + trial.getFailure());
      }
      results.add(
          distinctTrials.contains(trial)
              ? trial.finish()
              : results.get(findFirstWithSamePlan(trials, trial)).copyFor(trial.getVariant()));
    }
    return results;
  }

  /** The first trial is the default's. A trial that was stopped once runs no more. */
  private void runAlternately(List<ShapeTrial> trials) throws SQLException {
    ShapeTrial chosen = trials.getFirst();
    for (int pass = 0; pass < base.options().warmupCount(); pass++) {
      chosen.run(true);
    }
    for (int run = 0; run < base.options().runCount(); run++) {
      chosen.run(false);
      for (ShapeTrial trial : trials.subList(1, trials.size())) {
        if (run == 0 && cutoff > 0 && Double.isFinite(chosen.getMedianSeconds())) {
          trial.setTimeout(cutoff * chosen.getMedianSeconds() + CUTOFF_SLACK_SECONDS);
        }
        trial.run(false);
      }
    }
  }

  private static int findFirstWithSamePlan(List<ShapeTrial> trials, ShapeTrial trial) {
    return trials.indexOf(trials.stream().filter(trial::hasSamePlan).findFirst().orElseThrow());
  }

  private List<ShapeResult> reportResults(List<ShapeResult> results, PrintWriter output)
      throws IOException {
    List<String> lines = results.stream().map(ShapeResult::format).toList();
    lines.forEach(output::println);
    if (resultsFile != null) {
      Files.write(resultsFile, lines, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }
    return results;
  }

  private List<ShapeResult> readEarlierResults() throws IOException {
    List<String> lines =
        resultsFile != null && Files.exists(resultsFile)
            ? Files.readAllLines(resultsFile)
            : List.of();
    return new ArrayList<>(lines.stream().map(ShapeResult::parse).toList());
  }
}
