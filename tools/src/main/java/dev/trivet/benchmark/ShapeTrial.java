package dev.trivet.benchmark;

import dev.trivet.benchmark.ShapeResult.Outcome;
import dev.trivet.benchmark.Workload.Query;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The runs of one query in the session of one variant. */
final class ShapeTrial {
  private static final String QUERY_CANCELED = "57014";

  private final Query query;
  private final ShapeVariant variant;
  private final Connection connection;
  private final QueryTimer timer;
  private final JsonNode plan;
  private double timeoutSeconds;

  ShapeTrial(Query query, AnswerVerifier verifier, ShapeVariant variant, Connection connection)
      throws SQLException {
    this.query = query;
    this.variant = variant;
    this.connection = connection;
    timer = new QueryTimer(query, verifier, connection, () -> Duration.ZERO);
    setTimeout(0);
    plan =
        JsonMapper.shared()
            .readTree(
                Jdbc.queryStrings(connection, "EXPLAIN (FORMAT JSON) " + query.sql()).getFirst());
  }

  ShapeVariant getVariant() {
    return variant;
  }

  /** Node shares do not show in a plan's stages, but they do in its predicted work. */
  boolean hasSamePlan(ShapeTrial other) {
    return plan.required("segments").equals(other.plan.required("segments"));
  }

  /** Limits each later run to {@code seconds}, or removes the limit if it is 0. */
  void setTimeout(double seconds) throws SQLException {
    timeoutSeconds = seconds;
    Jdbc.execute(connection, "SET statement_timeout = " + (long) Math.ceil(seconds * 1000));
  }

  void run(boolean isWarmup) {
    timer.run(isWarmup);
  }

  double getMedianSeconds() {
    return timer.getMedianSeconds();
  }

  /** Returns the error or wrong answer that ended the runs, or null. The cutoff is not one. */
  @Nullable String getFailure() {
    String failure = timer.getFailure();
    return failure != null && timeoutSeconds > 0 && failure.startsWith(QUERY_CANCELED)
        ? null
        : failure;
  }

  /** Measures the resource use in one more run, unless the runs were stopped. */
  ShapeResult finish() throws SQLException {
    if (timer.getFailure() != null) {
      boolean isStopped = getFailure() == null;
      double seconds = isStopped ? timeoutSeconds : Double.POSITIVE_INFINITY;
      return createResult(
          isStopped ? Outcome.STOPPED : Outcome.FAILED,
          seconds,
          seconds,
          new ResourceUse(Double.NaN, Double.NaN, Double.NaN, Double.NaN, Double.NaN));
    }
    setTimeout(0);
    return createResult(
        Outcome.MEASURED,
        timer.getMedianSeconds(),
        timer.getWorstSeconds(),
        ResourceUse.measure(connection, query.sql()));
  }

  private ShapeResult createResult(
      Outcome outcome, double medianSeconds, double worstSeconds, ResourceUse use) {
    String boundaries =
        plan.required("segments")
            .valueStream()
            .map(
                segment ->
                    segment.required("join_count").asInt()
                        + ":"
                        + segment.required("output").asString())
            .collect(Collectors.joining(","));
    return new ShapeResult(
        query.name(),
        variant,
        outcome,
        plan.required("predicted_seconds").asDouble(),
        medianSeconds,
        worstSeconds,
        use.diskBytes() / 1e6,
        use.networkBytes() / 1e6,
        use.diskSkew(),
        boundaries);
  }
}
