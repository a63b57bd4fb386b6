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
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The runs of one query in the session of one variant. */
final class ShapeTrial {
  private static final String QUERY_CANCELED = "57014";

  private final ShapeVariant variant;
  private final Connection connection;
  private final Supplier<QueryTimer> timerFactory;
  private final JsonNode plan;
  private QueryTimer timer;

  /** The timeout that canceled a run, or 0. */
  private double stoppedSeconds;

  ShapeTrial(Query query, AnswerVerifier verifier, ShapeVariant variant, Connection connection)
      throws SQLException {
    this.variant = variant;
    this.connection = connection;
    timerFactory = () -> new QueryTimer(query, verifier, connection, () -> Duration.ZERO);
    timer = timerFactory.get();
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
    return variant.listRuntimeAssignments().equals(other.variant.listRuntimeAssignments())
        && listShapeValues().equals(other.listShapeValues());
  }

  void run(boolean isWarmup) {
    timer.run(isWarmup);
  }

  /**
   * Makes a run that is canceled after {@code timeoutSeconds}. A canceled timed run has no
   * successor.
   */
  void runWithTimeout(boolean isWarmup, double timeoutSeconds) throws SQLException {
    if (timer.getFailure() != null) {
      return;
    }
    Jdbc.execute(connection, "SET statement_timeout = " + (long) Math.ceil(timeoutSeconds * 1000));
    timer.run(isWarmup);
    Jdbc.execute(connection, "RESET statement_timeout");
    String failure = timer.getFailure();
    if (failure != null && failure.startsWith(QUERY_CANCELED)) {
      if (isWarmup) {
        timer = timerFactory.get();
      } else {
        stoppedSeconds = timeoutSeconds;
      }
    }
  }

  double getMedianSeconds() {
    return timer.getMedianSeconds();
  }

  double getLastSeconds() {
    return timer.getLastSeconds();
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
