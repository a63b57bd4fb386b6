package dev.trivet.benchmark.shapes;

import dev.trivet.benchmark.AnswerVerifier;
import dev.trivet.benchmark.Jdbc;
import dev.trivet.benchmark.QueryTimer;
import dev.trivet.benchmark.Workload.Query;
import dev.trivet.benchmark.shapes.ShapeResult.Outcome;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The runs of one query in the session of one variant. */
final class ShapeTrial {
  private static final String QUERY_CANCELED = "57014";

  private final ShapeVariant variant;
  private final Connection connection;
  private final QueryTimer timer;
  private final JsonNode plan;

  /** The timeout that canceled a run, or 0. */
  private double stoppedSeconds;

  ShapeTrial(Query query, AnswerVerifier verifier, ShapeVariant variant, Connection connection)
      throws SQLException {
    this.variant = variant;
    this.connection = connection;
    timer = new QueryTimer(query, verifier, connection, () -> Duration.ZERO);
    plan =
        JsonMapper.shared()
            .readTree(
                Jdbc.queryStrings(connection, "EXPLAIN (FORMAT JSON) " + query.sql()).getFirst());
  }

  ShapeVariant getVariant() {
    return variant;
  }

  Connection getConnection() {
    return connection;
  }

  boolean hasSamePlan(ShapeTrial other) {
    return variant.listShareAssignments().equals(other.variant.listShareAssignments())
        && listShapeValues().equals(other.listShapeValues());
  }

  void run(boolean isWarmup) {
    timer.run(isWarmup);
  }

  /** Makes a timed run that is canceled after {@code timeoutSeconds}, and then has no successor. */
  void runWithTimeout(double timeoutSeconds) throws SQLException {
    Jdbc.execute(connection, "SET statement_timeout = " + (long) Math.ceil(timeoutSeconds * 1000));
    timer.run(false);
    Jdbc.execute(connection, "RESET statement_timeout");
    String failure = timer.getFailure();
    stoppedSeconds = failure != null && failure.startsWith(QUERY_CANCELED) ? timeoutSeconds : 0;
  }

  double getMedianSeconds() {
    return timer.getMedianSeconds();
  }

  /** Returns the error or wrong answer that ended the runs, or null. The cutoff is not one. */
  @Nullable String getFailure() {
    return stoppedSeconds > 0 ? null : timer.getFailure();
  }

  Outcome getOutcome() {
    return stoppedSeconds > 0
        ? Outcome.STOPPED
        : getFailure() == null ? Outcome.MEASURED : Outcome.FAILED;
  }

  ShapeResult createResult(String caseName) {
    double medianSeconds = stoppedSeconds > 0 ? stoppedSeconds : timer.getMedianSeconds();
    return new ShapeResult(
        caseName,
        variant.name(),
        getOutcome(),
        plan.required("predicted_seconds").asDouble(),
        medianSeconds,
        getOutcome() == Outcome.MEASURED ? timer.getWorstSeconds() : medianSeconds,
        plan.required("segments")
            .valueStream()
            .map(
                segment ->
                    segment.required("join_count").asInt()
                        + ":"
                        + segment.required("output").asString())
            .collect(Collectors.joining(",")));
  }

  /** Leaves out the predicted times, which move with every measurement of the rates. */
  private List<List<JsonNode>> listShapeValues() {
    return plan.required("segments")
        .valueStream()
        .map(segment -> List.of(segment.required("output"), segment.required("stages")))
        .toList();
  }
}
