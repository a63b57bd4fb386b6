package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.testcluster.InProcessCluster;
import dev.trivet.testcluster.InProcessOptions;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A client that asks for the first rows of a table, and may then fetch the others. */
@Timeout(120)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class FirstRowsTest {
  private static final int ROW_COUNT = 120_000;
  private static final int FIRST_ROW_COUNT = 200;

  /** Its rows have duplicates, NULLs, and equal numbers of different scales. */
  private static final String DUPLICATES_QUERY =
      "SELECT id % 1000, nullif(id % 3, 0)::text, round(1.0, id % 7) FROM ";

  private static InProcessCluster cluster;
  private static long scanBytes;
  private static List<String> expectedRows;
  private Connection connection;
  private Statement statement;

  @BeforeAll
  static void loadTable(@TempDir Path directory) throws SQLException {
    cluster = InProcessCluster.start(directory, InProcessOptions.ofWorkers(3).withLaneCount(1));
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      statement.execute(
          "CREATE TABLE sales AS SELECT id, md5(id::text) AS note FROM generate_series(1, %d) id"
              .formatted(ROW_COUNT));
      statement.execute("SET trivet.buffer_cache = off");
      long startBytes = countDiskBytes();
      assertThat(readRows(statement.executeQuery("TABLE sales"))).hasSize(ROW_COUNT);
      scanBytes = countDiskBytes() - startBytes;
      expectedRows = sortRows(readRows(statement.executeQuery(DUPLICATES_QUERY + "sales")));
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void openConnection() throws SQLException {
    connection = cluster.connect();
    statement = connection.createStatement();
    statement.execute("SET trivet.buffer_cache = off");
    connection.setAutoCommit(false);
  }

  @AfterEach
  void closeConnection() throws SQLException {
    connection.close();
  }

  /** It runs first, because a restarted worker reads its disks. */
  @Order(0)
  @ParameterizedTest
  @CsvSource({
    "SELECT * FROM sales LIMIT 200, 0, 0",
    "SELECT * FROM sales, 200, 0",
    "SELECT * FROM sales, 0, 50",
    "FETCH 200 FROM c, 0, 0"
  })
  void firstRowsReadASmallPartOfTheTable(String sql, int maxRowCount, int fetchSize)
      throws SQLException {
    long startBytes = countDiskBytes();
    if (sql.startsWith("FETCH")) {
      statement.execute("DECLARE c CURSOR FOR SELECT * FROM sales");
    }
    statement.setMaxRows(maxRowCount);
    statement.setFetchSize(fetchSize);
    assertThat(readRows(statement.executeQuery(sql), FIRST_ROW_COUNT))
        .hasSize(FIRST_ROW_COUNT)
        .doesNotHaveDuplicates();
    assertThat(countDiskBytes() - startBytes).isPositive().isLessThan(scanBytes / 5);
  }

  @Test
  void remainingRowsAreExactAfterAWorkerFails() throws SQLException {
    statement.setFetchSize(1000);
    ResultSet result = statement.executeQuery(DUPLICATES_QUERY + "sales");
    List<String> rows = readRows(result, FIRST_ROW_COUNT);
    cluster.killNode("worker-0");
    try {
      rows.addAll(readRows(result));
    } finally {
      restartWorkers(List.of("worker-0"));
    }
    assertThat(sortRows(rows)).isEqualTo(expectedRows);
  }

  @Test
  void fetchFailsWithoutReplicasAndContinuesWhenTheyReturn() throws SQLException {
    statement.execute("DECLARE c CURSOR FOR " + DUPLICATES_QUERY + "sales");
    List<String> rows = readRows(statement.executeQuery("FETCH 2048 FROM c"));
    statement.execute("SAVEPOINT s");
    List<String> workerIds = List.of("worker-0", "worker-1");
    workerIds.forEach(cluster::killNode);
    try {
      assertThatThrownBy(() -> statement.execute("FETCH ALL FROM c"))
          .hasMessageContaining("table \"sales\" is unavailable");
    } finally {
      restartWorkers(workerIds);
    }
    statement.execute("ROLLBACK TO s");
    rows.addAll(readRows(statement.executeQuery("FETCH ALL FROM c")));
    assertThat(sortRows(rows)).isEqualTo(expectedRows);
  }

  @Test
  void cursorFailsAfterAFailedFetchHasConsumedRows() throws SQLException {
    statement.execute("DECLARE fetched CURSOR FOR TABLE sales");
    statement.execute("DECLARE moved CURSOR FOR TABLE sales");
    statement.execute("SAVEPOINT s");
    List<String> workerIds = List.of("worker-0", "worker-1");
    workerIds.forEach(cluster::killNode);
    try {
      for (String sql : List.of("FETCH ALL FROM fetched", "MOVE ALL FROM moved")) {
        assertThatThrownBy(() -> statement.execute(sql))
            .hasMessageContaining("table \"sales\" is unavailable");
        statement.execute("ROLLBACK TO s");
      }
    } finally {
      restartWorkers(workerIds);
    }
    for (String cursorName : List.of("fetched", "moved")) {
      assertThatThrownBy(() -> statement.execute("FETCH ALL FROM " + cursorName))
          .hasFieldOrPropertyWithValue("SQLState", "55000");
      statement.execute("ROLLBACK TO s");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void remainingRowsComeFromTheSnapshotOfTheFirst(boolean isCommitted) throws SQLException {
    statement.execute("CREATE TABLE copied AS SELECT id FROM sales");
    if (isCommitted) {
      connection.commit();
    }
    statement.execute("DECLARE c CURSOR FOR " + DUPLICATES_QUERY + "copied");
    List<String> rows = readRows(statement.executeQuery("FETCH 200 FROM c"));
    statement.execute("TRUNCATE copied; INSERT INTO copied VALUES (1); DROP TABLE copied");
    rows.addAll(readRows(statement.executeQuery("FETCH ALL FROM c")));
    connection.commit();
    assertThat(sortRows(rows)).isEqualTo(expectedRows);
  }

  private static void restartWorkers(List<String> workerIds) {
    workerIds.forEach(cluster::startNode);
    cluster.waitUntilReady();
  }

  private static long countDiskBytes() {
    return cluster.getWorkerIds().stream()
        .flatMap(id -> cluster.getNode(id).getDisks().stream())
        .mapToLong(disk -> disk.getUsage().bytes())
        .sum();
  }

  private static List<String> sortRows(List<String> rows) {
    return rows.stream().sorted().toList();
  }

  private static List<String> readRows(ResultSet result) throws SQLException {
    return readRows(result, Integer.MAX_VALUE);
  }

  private static List<String> readRows(ResultSet result, int maxRowCount) throws SQLException {
    List<String> rows = new ArrayList<>();
    while (rows.size() < maxRowCount && result.next()) {
      StringJoiner row = new StringJoiner("|");
      for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
        row.add(result.getString(column));
      }
      rows.add(row.toString());
    }
    return rows;
  }
}
