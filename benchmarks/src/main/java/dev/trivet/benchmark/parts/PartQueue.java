package dev.trivet.benchmark.parts;

import dev.trivet.benchmark.Jdbc;
import dev.trivet.columnar.DataType;
import dev.trivet.loader.FileLoader;
import dev.trivet.loader.FileOptions;
import dev.trivet.loader.LoadRequest;
import dev.trivet.loader.SqlUrl;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The state of the parts, which is all in load labels. A claim is an empty load whose label has the
 * part's name and the number of the attempt: only one machine can commit it, and it waits for no
 * worker. Claims only avoid duplicate work, so losing or repeating one is safe.
 *
 * <p>No connection stays open, because a coordinator takes only 300.
 */
record PartQueue(String url, List<Part> parts) {
  static final String CREATE_TABLE = "CREATE TABLE benchmark_claims (unused INTEGER)";

  private static final String CLAIM_PREFIX = "benchmark-claim-";

  /** The latest attempt at a part. */
  record Claim(int attemptCount, Duration age) {
    static final Claim NONE = new Claim(0, Duration.ZERO);
  }

  /** The unfinished parts, in the order of the queue, and the age of each committed label. */
  record State(List<Part> pendingParts, Map<String, Duration> agesByLabel) {
    Claim getClaim(Part part) {
      Claim claim = Claim.NONE;
      for (Duration age; (age = agesByLabel.get(getNextLabel(part, claim))) != null; ) {
        claim = new Claim(claim.attemptCount + 1, age);
      }
      return claim;
    }
  }

  State fetchState() throws SQLException {
    Map<String, Duration> ages = fetchLabelAges("label LIKE 'benchmark-%'");
    return new State(
        parts.stream().filter(part -> !ages.containsKey(part.getLabel())).toList(), ages);
  }

  boolean isFinished(Part part) throws SQLException {
    return !fetchLabelAges("label = " + Jdbc.quoteLiteral(part.getLabel())).isEmpty();
  }

  /** Begins the attempt that follows {@code previous}. Returns false if another machine has. */
  boolean claimPart(Part part, Claim previous) {
    String label = getNextLabel(part, previous);
    return !FileLoader.loadBatches(
            new LoadRequest(
                url, "benchmark_claims", List.of(), label, false, FileOptions.DEFAULT, 1),
            List.of(DataType.INTEGER),
            List.of())
        .alreadyCommitted();
  }

  private static String getNextLabel(Part part, Claim previous) {
    return CLAIM_PREFIX + part.name() + "-attempt-" + (previous.attemptCount + 1);
  }

  /** Ages come from the cluster's clocks, so those of the machines do not matter. */
  private Map<String, Duration> fetchLabelAges(String condition) throws SQLException {
    String sql =
        "SELECT label, extract(epoch FROM now() - start_time) FROM system.loads"
            + " WHERE state = 'committed' AND "
            + condition;
    try (Connection connection = SqlUrl.parse(url).connect();
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      Map<String, Duration> ages = new HashMap<>();
      while (rows.next()) {
        ages.put(rows.getString(1), Duration.ofMillis(Math.round(1000 * rows.getDouble(2))));
      }
      return ages;
    }
  }
}
