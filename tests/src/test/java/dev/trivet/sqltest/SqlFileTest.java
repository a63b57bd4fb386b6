package dev.trivet.sqltest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.benchmark.Jdbc;
import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import dev.trivet.optimizer.PlannerSettings.Optimization;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the files in {@code src/test/sql} on a cluster, and each query under every plan shape. */
final class SqlFileTest {
  /** Each strategy with both distributions. Filters, memory and batch size vary across them. */
  private static final List<PlanShape> SHAPES =
      List.of(
          new PlanShape("balanced", "auto", "on", 0, 2048),
          new PlanShape(
              "balanced",
              "auto",
              "on",
              0,
              7,
              "replication, semi_join_reduction, late_lookups, partition_splitting, range_filters"),
          new PlanShape(
              "materialize_all",
              "auto",
              "on",
              0,
              2048,
              "replanning, cte_inlining, eager_aggregation, semi_join_reduction, late_lookups, partition_splitting"),
          new PlanShape("balanced", "repartition", "off", 1, 1, "checkpoints"),
          new PlanShape("balanced", "auto", "on", 0, 1, "remote_lookups, work_stealing"),
          new PlanShape(
              "right_deep", "auto", "off", 1, 3, "remote_lookups, checkpoints, work_stealing"),
          new PlanShape(
                  "balanced",
                  "auto",
                  "on",
                  0,
                  4,
                  "partition_reuse, range_filters, deferred_joins, work_stealing")
              .withDisabled("bucket_groups"),
          new PlanShape("left_deep", "auto", "off", 1, 2, "join_indexes"),
          new PlanShape(
              "left_deep",
              "repartition",
              "on",
              0,
              5,
              "checkpoints, range_filters, join_indexes, early_projections, work_stealing"),
          new PlanShape("right_deep", "auto", "on", 1, 1),
          new PlanShape("balanced", "auto", "on", 0, 6, "replication, table_copies, work_stealing"),
          new PlanShape("right_deep", "repartition", "off", 0, 8192)
              .withDisabled("array_tables, bucket_groups"),
          new PlanShape(
              "segmented_by_memory",
              "auto",
              "off",
              0,
              3,
              "checkpoints, array_tables, lookup_chains, payload_dictionaries, radix_partitions"),
          new PlanShape("segmented_by_memory", "repartition", "on", 1, 2048),
          new PlanShape("materialize_all", "auto", "on", 0, 10)
              .withDisabled(
                  "array_tables, compact_tables, lookup_chains, payload_dictionaries, radix_partitions, hash_windows"),
          new PlanShape("materialize_all", "repartition", "off", 1, 2),
          new PlanShape("balanced", "auto", "on", 0, 2048)
              .withDisabled(
                  Arrays.stream(Optimization.values())
                      .filter(Optimization::isRule)
                      .map(Optimization::name)
                      .collect(Collectors.joining(", "))));

  private static InProcessCluster cluster;

  /** A {@code memoryBytes} of 1 forces every operator to spill, and 0 is the default grant. */
  private record PlanShape(
      String strategy,
      String distribution,
      String filters,
      long memoryBytes,
      int batchRowCount,
      String forcedOptimizations,
      String disabledOptimizations) {
    PlanShape(
        String strategy,
        String distribution,
        String filters,
        long memoryBytes,
        int batchRowCount,
        String forced) {
      this(strategy, distribution, filters, memoryBytes, batchRowCount, forced, "");
    }

    PlanShape(
        String strategy, String distribution, String filters, long memoryBytes, int batchRowCount) {
      this(strategy, distribution, filters, memoryBytes, batchRowCount, "");
    }

    PlanShape withDisabled(String disabled) {
      return new PlanShape(
          strategy,
          distribution,
          filters,
          memoryBytes,
          batchRowCount,
          forcedOptimizations,
          disabled);
    }

    Connection connect() throws SQLException {
      Connection connection = cluster.connect();
      String settings =
          """
          SET trivet.strategy = %s; SET trivet.join_distribution = %s; SET trivet.runtime_filters = %s;
          SET trivet.query_memory_bytes = %d; SET trivet.batch_row_count = %d;
          SET trivet.forced_optimizations = '%s'; SET statement_timeout = '60s'; SET TIME ZONE 'UTC';
          SET trivet.disabled_optimizations = '%s'
          """
              .formatted(
                  strategy,
                  distribution,
                  filters,
                  memoryBytes,
                  batchRowCount,
                  forcedOptimizations,
                  disabledOptimizations);
      assertThat(SqlFile.execute(connection, settings)).isEmpty();
      return connection;
    }
  }

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = InProcessCluster.start(directory, InProcessOptions.ofWorkers(3).withLaneCount(2));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  /** {@code -DsqlFile=NAME} selects files, and {@code -DsqlFileRunCount=N} repeats each. */
  static List<SqlFile> readFiles() throws IOException {
    return SqlFile.readAll().stream()
        .filter(file -> file.toString().contains(System.getProperty("sqlFile", "")))
        .flatMap(
            file -> Collections.nCopies(Integer.getInteger("sqlFileRunCount", 1), file).stream())
        .toList();
  }

  @ParameterizedTest
  @MethodSource("readFiles")
  void outputIsAsExpected(SqlFile file) throws SQLException {
    List<Connection> connections = new ArrayList<>();
    try {
      for (PlanShape shape : SHAPES) {
        connections.add(shape.connect());
      }
      String failures =
          file.entries().stream()
              .map(entry -> findMismatch(entry, connections))
              .collect(Collectors.joining());
      assertThat(failures).withFailMessage("%s:%n%s", file, failures).isEmpty();
    } finally {
      for (Connection connection : connections) {
        connection.close();
      }
    }
  }

  /** Returns a description of the first shape under which the output differs, or "". */
  private static String findMismatch(SqlFile.Entry entry, List<Connection> connections) {
    boolean runsOnAll = entry.isQuery() || entry.getSql().startsWith("SET TIME ZONE");
    List<List<String>> outputs =
        connections.subList(0, runsOnAll ? connections.size() : 1).parallelStream()
            .map(connection -> execute(connection, entry.getSql()))
            .toList();
    for (int index = 0; index < outputs.size(); index++) {
      if (!outputs.get(index).equals(entry.expected())) {
        List<String> plan =
            entry.isQuery() ? explainQuery(connections.get(index), entry.getSql()) : List.of();
        return "%s%n  under %s%n  expected %s%n  but was  %s%n%s%n"
            .formatted(
                entry.getSql(),
                SHAPES.get(index),
                entry.expected(),
                outputs.get(index),
                String.join("\n", plan));
      }
    }
    return "";
  }

  private static List<String> explainQuery(Connection connection, String sql) {
    try {
      return Jdbc.queryStrings(connection, "EXPLAIN " + sql);
    } catch (SQLException error) {
      return List.of("EXPLAIN failed: " + error.getMessage());
    }
  }

  private static List<String> execute(Connection connection, String sql) {
    try {
      return SqlFile.execute(connection, sql);
    } catch (SQLException error) {
      throw new IllegalStateException("the connection failed during: " + sql, error);
    }
  }
}
