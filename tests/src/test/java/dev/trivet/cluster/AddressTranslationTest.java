package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.CatalogState;
import dev.trivet.io.Futures;
import dev.trivet.pgwire.SqlClient;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Under REPEATABLE READ, a change of merged rows fails only if another transaction changed them.
 */
class AddressTranslationTest {
  private static final String BEGIN_READ =
      "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t";
  private static final String SELECT_ROWS = "SELECT * FROM t WHERE id > 0 ORDER BY 1, 2";
  private static final String CONFLICT = "40001";

  private static InProcessCluster cluster;

  private SqlClient client;
  private SqlClient other;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = InProcessCluster.start(directory, InProcessOptions.ofWorkers(3));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void connectClients() throws SQLException {
    client = new SqlClient(cluster.connect());
    other = new SqlClient(cluster.connect());
    other.execute("DROP TABLE IF EXISTS t");
  }

  @AfterEach
  void closeClients() throws SQLException {
    client.close();
    other.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"BY (id)", "RANDOMLY", "REPLICATED"})
  void changesOfOtherRowsCauseNoConflict(String distribution) throws SQLException {
    other.execute("CREATE TABLE t (id int, origin_id int) DISTRIBUTED " + distribution);
    other.execute("INSERT INTO t VALUES (1, 0), (1, 0), (2, 0), (3, 0), (4, NULL), (NULL, 0)");
    client.execute(BEGIN_READ);
    other.execute("UPDATE t SET origin_id = 7 WHERE id = 2; DELETE FROM t WHERE id = 3");
    other.execute("INSERT INTO t VALUES (1, 0)");
    mergeLoads();
    mergeLoads();
    client.execute("UPDATE t SET origin_id = origin_id + 1 WHERE id = 1");
    client.execute("UPDATE t SET id = 5 WHERE id = 1 OR id IS NULL; DELETE FROM t WHERE id = 4");
    client.assertRows(SELECT_ROWS, "2|0", "3|0", "5|0", "5|1", "5|1");
    client.execute("COMMIT");
    mergeLoads();
    other.assertRows(SELECT_ROWS, "1|0", "2|7", "5|0", "5|1", "5|1");
    other.assertRows("SELECT count(*) FROM t WHERE id IS NULL", "0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM t WHERE id = 1",
        "UPDATE t SET v = v WHERE id = 1",
        "DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (1, 0)",
        "TRUNCATE t; INSERT INTO t VALUES (1, 0), (2, 0)",
        "ALTER TABLE t DROP COLUMN v"
      })
  void changeBeforeTheMergeConflicts(String sql) throws SQLException {
    createTableAndBeginRead();
    other.execute(sql);
    mergeLoads();
    client.assertError("UPDATE t SET v = 1 WHERE id IN (1, 2)", CONFLICT);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void twoTranslatedChangesConflictOnlyOnTheSameRow(int id) throws SQLException {
    createTableAndBeginRead();
    try (SqlClient second = new SqlClient(cluster.connect())) {
      mergeLoads();
      second.execute(BEGIN_READ);
      mergeLoads();
      client.execute("UPDATE t SET v = 1 WHERE id = 1");
      second.execute("UPDATE t SET v = 2 WHERE id = " + id + "; COMMIT");
    }
    if (id == 1) {
      client.assertError("COMMIT", CONFLICT);
    } else {
      client.execute("COMMIT");
    }
    other.assertRows("SELECT count(*), sum(v) FROM t WHERE id > 0", id == 1 ? "5000|2" : "5000|3");
  }

  @Test
  void subsetsOfDuplicatesKeepTheirCounts() throws SQLException {
    other.execute("CREATE TABLE t AS SELECT 1 AS id, 0 AS v FROM generate_series(1, 5000)");
    client.execute(BEGIN_READ);
    mergeLoads();
    client.execute("UPDATE t SET v = 1 WHERE random() < 0.5; DELETE FROM t WHERE random() < 0.5");
    assertCommitKeepsRows(SELECT_ROWS);
  }

  @Test
  void overlappingSubsetsOfDuplicatesConflict() throws SQLException {
    other.execute("CREATE TABLE t AS SELECT 1 AS id FROM generate_series(1, 5000)");
    client.execute(BEGIN_READ);
    other.execute("DELETE FROM t WHERE random() < 0.5");
    mergeLoads();
    client.assertError("DELETE FROM t WHERE random() < 0.5", CONFLICT);
  }

  /** If both values had one encoding, the deletion of the first would conflict. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          float8      | '0'                    | '-0'
          float8      | '0.1'                  | '0.10000000000000002'
          real        | 'NaN'                  | 'Infinity'
          numeric     | '1.0'                  | '1.00'
          interval    | '1 day'                | '24 hours'
          bpchar      | 'a'                    | 'a '
          text        | NULL                   | ''
          timestamptz | '2020-01-01 00:00:00Z' | '2020-01-01 00:00:00.000001Z'
          """)
  void similarValuesAreDistinguished(String type, String first, String second) throws SQLException {
    String delete =
        "DELETE FROM t WHERE id = 1 AND concat(v, v IS NULL) = concat(%1$s::%2$s, %1$s::%2$s IS NULL)";
    other.execute("CREATE TABLE t (id int, v %s)".formatted(type));
    other.execute("INSERT INTO t VALUES (1, %s), (1, %s)".formatted(first, second));
    client.execute(BEGIN_READ);
    other.execute(delete.formatted(first, type));
    mergeLoads();
    client.execute(delete.formatted(second, type) + "; COMMIT");
    other.assertRows(SELECT_ROWS);
  }

  @Test
  void valuesOfAdjacentColumnsAreDistinguished() throws SQLException {
    other.execute("CREATE TABLE t (id int, a text, b text)");
    other.execute(
        "INSERT INTO t VALUES (1, 'x', NULL), (1, NULL, 'x'), (1, 'x', ''), (1, '', 'x')");
    client.execute(BEGIN_READ);
    other.execute("DELETE FROM t WHERE a = 'x'");
    mergeLoads();
    client.execute("DELETE FROM t WHERE b = 'x'; COMMIT");
    other.assertRows(SELECT_ROWS);
  }

  @Test
  void withdrawalDistinguishesLabelsOfEqualRows() throws SQLException {
    other.execute("CREATE TABLE t (id int)");
    for (String label : List.of("first", "second")) {
      other.execute("SET trivet.load_label = '%s'".formatted(label));
      other.execute("INSERT INTO t VALUES (1)");
    }
    other.execute("RESET trivet.load_label; UPDATE t SET id = 2");
    client.execute(BEGIN_READ);
    other.execute("CALL trivet.withdraw_load('first')");
    mergeLoads();
    client.execute("CALL trivet.withdraw_load('second'); COMMIT");
    other.assertRows("SELECT count(*) FROM t WHERE id > 0", "0");
  }

  @Test
  void transactionMayAlterTheTableFirst() throws SQLException {
    createTableAndBeginRead();
    mergeLoads();
    client.execute("ALTER TABLE t ADD COLUMN w int; UPDATE t SET w = id WHERE id % 3 = 0");
    assertCommitKeepsRows(SELECT_ROWS);
  }

  @Test
  void originsSurviveDroppedColumnsAndSplits() throws SQLException {
    other.execute("CREATE TABLE t AS SELECT id, 1 AS w, 0 AS v FROM generate_series(1, 5000) id");
    mergeLoads();
    other.execute("ALTER TABLE t DROP COLUMN w");
    client.execute(BEGIN_READ);
    other.execute("INSERT INTO t VALUES (0)");
    ResizeClient operator = new ResizeClient(cluster.getUrl());
    operator.splitBuckets();
    InProcessCluster.waitUntil("the loads are rewritten", operator::isBalanced);
    client.execute("UPDATE t SET v = id WHERE id % 3 = 1");
    assertCommitKeepsRows(SELECT_ROWS);
  }

  @Test
  void tableMayHaveTheMaximumColumnCount() throws SQLException {
    other.execute(
        IntStream.range(1, 1600)
            .mapToObj(index -> ", c" + index + " int")
            .collect(Collectors.joining("", "CREATE TABLE t (id int", ")")));
    other.execute("INSERT INTO t (id) VALUES (1), (2)");
    client.execute(BEGIN_READ);
    mergeLoads();
    client.execute("DELETE FROM t WHERE id = 1; COMMIT");
    other.assertRows("SELECT id FROM t WHERE id > 0", "2");
  }

  @Test
  void rowMayHaveTheMaximumSize() throws SQLException {
    other.execute(
        "CREATE TABLE t AS SELECT id, repeat('x', 4194000) v FROM generate_series(1, 2) id");
    client.execute(BEGIN_READ);
    mergeLoads();
    client.execute("DELETE FROM t WHERE id = 1; COMMIT");
    other.assertRows("SELECT id FROM t WHERE id > 0", "2");
  }

  /** Each session alternately increments its own row and the shared row 5. */
  @Test
  void concurrentIncrementsAreNotLost() throws SQLException {
    other.execute("CREATE TABLE t AS SELECT id, 0 AS v FROM generate_series(1, 5) id");
    List<Integer> counts =
        Futures.awaitAll(
            IntStream.range(1, 5)
                .mapToObj(id -> Futures.supplyAsync(() -> incrementRows(id)))
                .toList());
    int sharedCount = counts.stream().mapToInt(Integer::intValue).sum();
    other.assertRows(SELECT_ROWS, "1|4", "2|4", "3|4", "4|4", "5|" + sharedCount);
  }

  /** Returns the count of committed increments of the shared row. */
  private static int incrementRows(int ownId) {
    int sharedCount = 0;
    for (int i = 0; i < 8; i++) {
      int id = i % 2 == 0 ? ownId : 5;
      try (SqlClient updater = new SqlClient(cluster.connect());
          SqlClient inserter = new SqlClient(cluster.connect())) {
        updater.execute(BEGIN_READ);
        String value = updater.selectRows("SELECT v FROM t WHERE id = " + id).getFirst();
        for (int j = 0; j < 4; j++) {
          inserter.execute("INSERT INTO t VALUES (0, 0)");
        }
        updater.execute("UPDATE t SET v = %s + 1 WHERE id = %d; COMMIT".formatted(value, id));
        sharedCount += id == ownId ? 0 : 1;
      } catch (SQLException e) {
        assertThat(List.of(id, e.getSQLState())).as(e.getMessage()).isEqualTo(List.of(5, CONFLICT));
      }
    }
    return sharedCount;
  }

  private void createTableAndBeginRead() throws SQLException {
    other.execute("CREATE TABLE t AS SELECT id, 0 AS v FROM generate_series(1, 5000) id");
    client.execute(BEGIN_READ);
  }

  private void assertCommitKeepsRows(String query) throws SQLException {
    List<String> expected = client.selectRows(query);
    client.execute("COMMIT");
    assertThat(other.selectRows(query)).isEqualTo(expected);
  }

  /** Inserts rows with id 0 until compaction has replaced every current load. */
  private void mergeLoads() throws SQLException {
    Set<Long> loadIds = getState().getLiveLoads().keySet();
    long rowCount = Long.parseLong(other.selectRows("SELECT count(*) FROM t").getFirst());
    while (!Collections.disjoint(loadIds, getState().getLiveLoads().keySet())) {
      // The new loads must outweigh the largest one, or the merge waits for the quiet period.
      other.execute(
          "INSERT INTO t (id) SELECT 0 FROM generate_series(0, %d)".formatted(rowCount / 2));
      InProcessCluster.waitUntil(
          "no merge is due",
          () -> getState().tables().values().stream().allMatch(table -> table.loads().size() < 8));
    }
  }

  private static CatalogState getState() {
    return cluster.getCoordinator("coordinator-0").getCatalog().getLocalState();
  }
}
