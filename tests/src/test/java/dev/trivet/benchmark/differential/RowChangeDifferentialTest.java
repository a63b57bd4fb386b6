package dev.trivet.benchmark.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.benchmark.Jdbc;
import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import dev.trivet.cluster.ResizeClient;
import dev.trivet.pgwire.SqlClient;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs seeded writes on PostgreSQL and on a cluster that compacts, splits and loses workers. */
@Tag("external")
class RowChangeDifferentialTest {
  private static final int STATEMENT_COUNT = Integer.getInteger("trivet.fuzz.trials", 300);
  private static final long SEED = Long.getLong("trivet.fuzz.seed", 0);
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{(\\w+)}");

  private static final Map<String, List<String>> RULES =
      Map.of(
          "statement",
              List.of(
                  "{insert}",
                  "{insert}",
                  "{delete}",
                  "{update}",
                  "{update}",
                  "ALTER TABLE {table} ADD {extra} text",
                  "ALTER TABLE {table} ADD {extra} numeric",
                  "ALTER TABLE {table} DROP {extra}",
                  "ALTER TABLE {table} RENAME {extra} TO {extra}",
                  "{update}",
                  "{delete}",
                  "{transaction}"),
          "transaction", List.of("BEGIN", "COMMIT", "COMMIT", "ROLLBACK"),
          "table", List.of("hashed", "scattered", "copied"),
          "digit", List.of("0", "1", "2", "3", "5", "7"),
          "extra", List.of("x", "y", "z"),
          "insert",
              List.of(
                  "INSERT INTO {table} (id, day, amount, note) SELECT i * 3 + {digit}, DATE '2024-01-01' + i % 40, nullif(i % 11, {digit}), 'n' || i % 1{digit} FROM generate_series(1, 3{digit}{digit}) i"),
          "delete",
              List.of(
                  "DELETE FROM {table} t WHERE {condition} AND {condition}",
                  "DELETE FROM {table} t USING {table} u WHERE t.id = u.amount * 1{digit} AND {condition}"),
          "update",
              List.of(
                  "UPDATE {table} t SET {assignment} WHERE {condition}",
                  "UPDATE {table} t SET {extra} = id % 1{digit} WHERE {condition}",
                  "UPDATE {table} t SET amount = u.amount + 1 FROM {table} u WHERE t.id = u.amount * {digit} AND {condition}",
                  "WITH c AS (SELECT day, count(*) AS n FROM {table} GROUP BY 1) UPDATE {table} t SET amount = n % 13 FROM c WHERE c.day = t.day AND {condition}"),
          "assignment",
              List.of(
                  "id = id + {digit}",
                  "(day, note) = (day + 1, left(note || 'x', 9))",
                  "amount = NULL",
                  "amount = 20 / (amount - {digit})",
                  "amount = (SELECT max(s.amount) FROM {table} s WHERE s.id = t.id + 1)"),
          "condition",
              List.of(
                  "t.id % 1{digit} = {digit}",
                  "t.id % 10{digit} = 1",
                  "t.day < DATE '2024-01-02' + {digit}",
                  "t.amount IS NULL",
                  "t.note LIKE 'n{digit}%'",
                  "t.id IN (SELECT id FROM {table} ORDER BY id DESC LIMIT 9{digit})",
                  "t.amount NOT IN (SELECT amount FROM {table} WHERE id < 2{digit})",
                  "NOT EXISTS (SELECT FROM {table} s WHERE s.id = t.id AND s.amount > t.amount)",
                  "t.amount > (SELECT avg(amount) FROM {table} s WHERE s.id = t.id)"));

  private static final Map<String, List<String>> MERGE_RULES =
      Map.of(
          "statement_or_merge",
              List.of(
                  "{statement}", "MERGE INTO {table} t USING ({source}) u ON t.id = u.k {clauses}"),
          "source",
              List.of(
                  "SELECT id + {digit} AS k, max(amount) AS v FROM {table} GROUP BY 1",
                  "SELECT i * 2 AS k, i % 9 AS v FROM generate_series(1, 2{digit}{digit}) i",
                  "SELECT 1{digit} AS k, {digit} AS v UNION ALL SELECT 1{digit}, {digit}"),
          "clauses",
              List.of(
                  "WHEN MATCHED THEN {matched} WHEN NOT MATCHED THEN {unmatched}",
                  "WHEN MATCHED AND {condition} THEN {matched}",
                  "WHEN NOT MATCHED AND v > {digit} THEN {unmatched} WHEN NOT MATCHED THEN {unmatched}",
                  "WHEN MATCHED AND {condition} THEN {matched} WHEN NOT MATCHED THEN {unmatched} WHEN MATCHED AND v > {digit} THEN {matched}"),
          "matched",
              List.of("UPDATE SET {assignment}", "UPDATE SET amount = v", "DELETE", "DO NOTHING"),
          "unmatched",
              List.of(
                  "INSERT (id, amount) VALUES (k, v)",
                  "INSERT (note, day, id) VALUES ('n' || v, DATE '2024-01-01' + k % 40, k + 1)",
                  "DO NOTHING"));

  private final SplittableRandom random = new SplittableRandom(SEED);

  @ParameterizedTest
  @ValueSource(strings = {"statement", "statement_or_merge"})
  @Timeout(1200)
  void tablesMatchPostgresqlAfterEveryStatement(String startRule, @TempDir Path directory)
      throws IOException, SQLException {
    try (InProcessCluster cluster =
            InProcessCluster.start(
                directory,
                InProcessOptions.ofWorkers(3).withTiming(InProcessOptions.QUICK_FAILURES));
        PostgresServer server = PostgresServer.start();
        Connection reference = server.connect();
        Connection trivet = cluster.connect()) {
      Jdbc.execute(reference, "SET jit = off; SET enable_seqscan = off");
      List<String> distributions = List.of("BY (id)", "RANDOMLY", "REPLICATED");
      List<String> tables = getAlternatives("table");
      for (int index = 0; index < tables.size(); index++) {
        String definition =
            "CREATE TABLE "
                + tables.get(index)
                + " (x text, id int NOT NULL, y int, day date, amount int, note text)";
        Jdbc.execute(reference, definition);
        Jdbc.execute(reference, "CREATE INDEX ON " + tables.get(index) + " (id)");
        Jdbc.execute(trivet, definition + " DISTRIBUTED " + distributions.get(index));
      }
      int changeCount = 0;
      for (int index = 0; index < STATEMENT_COUNT; index++) {
        if (index == STATEMENT_COUNT / 2) {
          new ResizeClient(cluster.getUrl()).splitBuckets();
        } else if (index % 100 == 70) {
          cluster.killNode("worker-1");
        } else if (index % 100 == 90) {
          cluster.startNode("worker-1");
        }
        String sql = expandRule(startRule);
        List<String> expected = fetchResult(reference, sql);
        assertThat(fetchResult(trivet, sql)).as("statement %d: %s", index, sql).isEqualTo(expected);
        changeCount += expected.getFirst().matches("[1-9]\\d* rows") ? 1 : 0;
        for (String table : tables) {
          assertThat(fetchResult(trivet, "TABLE " + table))
              .as("%s after statement %d: %s", table, index, sql)
              .isEqualTo(fetchResult(reference, "TABLE " + table));
        }
      }
      assertThat(changeCount).isGreaterThan(STATEMENT_COUNT / 4);
    }
  }

  private String expandRule(String rule) {
    List<String> alternatives = getAlternatives(rule);
    return PLACEHOLDER
        .matcher(alternatives.get(random.nextInt(alternatives.size())))
        .replaceAll(match -> expandRule(match.group(1)));
  }

  private static List<String> getAlternatives(String rule) {
    return Objects.requireNonNull(RULES.getOrDefault(rule, MERGE_RULES.get(rule)));
  }

  /** Returns the sorted rows, the update count, or the SQLSTATE after a rollback. */
  private static List<String> fetchResult(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return statement.execute(sql)
          ? SqlClient.readRows(statement.getResultSet()).stream().sorted().toList()
          : List.of(statement.getUpdateCount() + " rows");
    } catch (SQLException error) {
      Jdbc.execute(connection, "ROLLBACK");
      return List.of(
          error.getSQLState().matches("(21|22|23|42)...") ? error.getSQLState() : error.toString());
    }
  }
}
