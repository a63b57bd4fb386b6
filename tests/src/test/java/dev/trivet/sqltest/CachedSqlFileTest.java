package dev.trivet.sqltest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.benchmark.Jdbc;
import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import dev.trivet.optimizer.incremental.DerivedPlans;
import dev.trivet.reuse.ResultCache;
import dev.trivet.reuse.Reuse;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the files of {@link SqlFileTest} with the result cache on, as users have it. The tables of
 * consecutive queries are emptied, loaded again in three parts and then updated, and the queries
 * are repeated after each step.
 */
@Tag("external")
final class CachedSqlFileTest {
  private static final int PART_COUNT = 3;

  private static InProcessCluster cluster;
  private static ResultCache cache;

  private final List<String> failures = new ArrayList<>();

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = InProcessCluster.start(directory, InProcessOptions.ofWorkers(2));
    cache = cluster.getCoordinator("coordinator-0").getSessions().getServices().resultCache();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
    if (System.getProperty("sqlFile") == null) {
      assertThat(cache.getQueryCount(Reuse.INCREMENTAL)).isGreaterThan(100);
    }
  }

  static List<SqlFile> readFiles() throws IOException {
    return SqlFileTest.readFiles();
  }

  @ParameterizedTest
  @MethodSource("readFiles")
  void outputIsAsExpected(SqlFile file) throws SQLException {
    long internalErrorCount = DerivedPlans.getInternalErrorCount();
    try (Connection connection = cluster.connect()) {
      Jdbc.execute(connection, "DROP SCHEMA public CASCADE; CREATE SCHEMA public");
      Jdbc.execute(
          connection,
          "SET trivet.result_cache = on; SET statement_timeout = '60s'; SET TIME ZONE 'UTC'");
      List<SqlFile.Entry> cachedQueries = new ArrayList<>();
      for (SqlFile.Entry entry : file.entries()) {
        if (!entry.isQuery()) {
          repeatAfterChanges(connection, cachedQueries);
          cachedQueries.clear();
        }
        long queryCount = countCachedQueries();
        checkOutput(connection, entry, "as written");
        if (countCachedQueries() > queryCount) {
          cachedQueries.add(entry);
        }
      }
      repeatAfterChanges(connection, cachedQueries);
    }
    assertThat(failures).withFailMessage("%s:%n%s", file, String.join("\n", failures)).isEmpty();
    assertThat(DerivedPlans.getInternalErrorCount())
        .as("errors of derived plans")
        .isEqualTo(internalErrorCount);
  }

  private void repeatAfterChanges(Connection connection, List<SqlFile.Entry> queries)
      throws SQLException {
    Map<String, List<String>> tables = listColumnsByTable(connection, queries);
    for (String name : tables.keySet()) {
      Jdbc.execute(
          connection,
          "CREATE TEMP TABLE \"%1$s rows\" AS SELECT *, row_number() OVER () %% %2$d AS part_index FROM \"%1$s\"; TRUNCATE \"%1$s\""
              .formatted(name, PART_COUNT));
    }
    for (int part = 0; part < PART_COUNT; part++) {
      for (Map.Entry<String, List<String>> table : tables.entrySet()) {
        Jdbc.execute(
            connection,
            "INSERT INTO \"%1$s\" SELECT %2$s FROM \"%1$s rows\" WHERE part_index = %3$d"
                .formatted(table.getKey(), String.join(", ", table.getValue()), part));
      }
      for (SqlFile.Entry query : queries) {
        if (part == PART_COUNT - 1) {
          checkOutput(connection, query, "after appends");
        } else if (SqlFile.execute(connection, query.getSql()).toString().contains("ERROR XX000")) {
          failures.add("XX000 on a part of the rows: " + query.getSql());
        }
      }
    }
    long hitCount = cache.getQueryCount(Reuse.HIT);
    for (SqlFile.Entry query : queries) {
      checkOutput(connection, query, "repeated");
    }
    // The time of a statement is part of its key.
    assertThat(cache.getQueryCount(Reuse.HIT) - hitCount)
        .as("hits of %s", queries)
        .isGreaterThanOrEqualTo(
            queries.stream()
                .filter(
                    query -> !query.getSql().matches("(?is).*(now\\(|current_time|localtime).*"))
                .count());
    for (Map.Entry<String, List<String>> table : tables.entrySet()) {
      Jdbc.execute(
          connection,
          "UPDATE \"%1$s\" SET %2$s = %2$s; DROP TABLE \"%1$s rows\""
              .formatted(table.getKey(), table.getValue().getFirst()));
    }
    for (SqlFile.Entry query : queries) {
      checkOutput(connection, query, "after an update");
    }
  }

  /** Returns the quoted column names of each table that one of {@code queries} names. */
  private static Map<String, List<String>> listColumnsByTable(
      Connection connection, List<SqlFile.Entry> queries) throws SQLException {
    Map<String, List<String>> tables = new LinkedHashMap<>();
    if (queries.isEmpty()) {
      return tables;
    }
    for (String name :
        Jdbc.queryStrings(
            connection, "SELECT tablename FROM pg_tables WHERE schemaname = 'public'")) {
      Pattern reference = Pattern.compile("\\b" + Pattern.quote(name) + "\\b");
      if (name.length() < 50
          && queries.stream().anyMatch(query -> reference.matcher(query.getSql()).find())) {
        tables.put(
            name,
            Jdbc.queryStrings(
                connection,
                "SELECT quote_ident(column_name) FROM information_schema.columns WHERE table_schema = 'public' AND table_name = '%s' ORDER BY ordinal_position"
                    .formatted(name)));
      }
    }
    return tables;
  }

  private void checkOutput(Connection connection, SqlFile.Entry entry, String step)
      throws SQLException {
    List<String> output = SqlFile.execute(connection, entry.getSql());
    if (!output.equals(entry.expected())) {
      failures.add(
          "%s%n  %s: expected %s%n  but was %s"
              .formatted(entry.getSql(), step, entry.expected(), output));
    }
  }

  private static long countCachedQueries() {
    return Stream.of(Reuse.values()).mapToLong(cache::getQueryCount).sum();
  }
}
