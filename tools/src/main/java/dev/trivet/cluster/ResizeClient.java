package dev.trivet.cluster;

import dev.trivet.io.Clock;
import dev.trivet.loader.SqlUrl;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** An operator's SQL for resizing the cluster at {@code url}, on a new connection each time. */
public record ResizeClient(String url) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration REGISTRATION_TIMEOUT = Duration.ofMinutes(2);
  private static final String CAUSE_SEPARATOR = " waits: ";
  private static final String SELECT_SPACE_WARNINGS =
      "SELECT message FROM system.placement_warnings WHERE message LIKE '%"
          + CAUSE_SEPARATOR
          + "%'";

  /** Adds workers that have been started, once they have registered. */
  public void addWorkers(List<String> nodeIds) {
    Clock clock = Clock.getSystemClock();
    long startNanos = clock.getNanoTime();
    while (!runStatement(
                "SELECT node_id FROM system.nodes WHERE state IN ('ready', 'catching_up')",
                List.of())
            .containsAll(nodeIds)
        && clock.getSecondsSince(startNanos) < REGISTRATION_TIMEOUT.toSeconds()) {
      clock.sleep(POLL_INTERVAL);
    }
    callProcedure("add_workers", nodeIds);
  }

  public void retireWorkers(List<String> nodeIds) {
    callProcedure("retire_workers", nodeIds);
  }

  public void splitBuckets() {
    callProcedure("split_buckets", List.of());
  }

  /** Returns the workers whose directories are from another cluster or catalog history. */
  public List<String> listForeignWorkers() {
    return runStatement(
        "SELECT node_id FROM system.nodes WHERE state = 'foreign' OR has_foreign_files", List.of());
  }

  public void releaseForeignFiles() {
    callProcedure("release_foreign_files", List.of());
  }

  /** Returns whether the catalog records every load where the placement says, and only there. */
  public boolean isBalanced() {
    return runStatement(
            "SELECT table_name FROM system.tables WHERE moving_load_count > 0"
                + " UNION ALL SELECT node_id FROM system.nodes WHERE membership = 'retiring'",
            List.of())
        .isEmpty();
  }

  /** Waits, however long the data takes to move, until {@link #isBalanced}. */
  public void awaitBalance() {
    awaitBalance(_ -> {});
  }

  /** Also passes to {@code onWarning} why the bucket split of a table waits, once per table. */
  public void awaitBalance(Consumer<String> onWarning) {
    Set<String> reportedSubjects = new HashSet<>();
    while (!isBalanced()) {
      for (String warning : runStatement(SELECT_SPACE_WARNINGS, List.of())) {
        // The byte counts in the cause change with every round.
        if (reportedSubjects.add(warning.substring(0, warning.lastIndexOf(CAUSE_SEPARATOR)))) {
          onWarning.accept(warning);
        }
      }
      Clock.getSystemClock().sleep(POLL_INTERVAL.multipliedBy(10));
    }
  }

  private void callProcedure(String name, List<String> arguments) {
    String parameters = String.join(", ", Collections.nCopies(arguments.size(), "?"));
    List<String> _ = runStatement("CALL trivet." + name + "(" + parameters + ")", arguments);
  }

  /** Returns the first column of the statement's rows, if it has any. */
  List<String> runStatement(String sql, List<String> parameters) {
    try (Connection connection = SqlUrl.parse(url).connect();
        PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < parameters.size(); index++) {
        statement.setString(index + 1, parameters.get(index));
      }
      List<String> values = new ArrayList<>();
      if (statement.execute()) {
        for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
          values.add(rows.getString(1));
        }
      }
      return values;
    } catch (SQLException error) {
      throw SqlUrl.translateError(error);
    }
  }
}
