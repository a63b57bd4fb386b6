package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.benchmark.Jdbc;
import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.io.Futures;
import dev.trivet.io.network.Transport;
import dev.trivet.node.DiskMessages.GetLegacyMounts;
import dev.trivet.node.DiskMessages.LegacyMounts;
import dev.trivet.pgwire.SqlClient;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens copies of the data directories that earlier releases wrote. */
class StoredClusterTest extends ClusterFixture {
  private static final Path STORED_CLUSTERS = Path.of("src/test/stored-clusters");
  private static final InProcessOptions OPTIONS =
      InProcessOptions.ofWorkers(2).withDiskCounts(2, 1);
  private static final Map<String, Integer> ROW_COUNTS =
      Map.of("typed", 24, "encoded", 4200, "merged", 8, "replicated", 50, "scattered", 10);

  private static final int NEWER_VERSION = 99;
  private static final int LOG_HEADER_BYTES = 8;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "format-1",
        "format-2",
        "format-2-views",
        "format-4",
        "format-5",
        "format-6",
        "format-7"
      })
  void opensWithItsRowsViewsUsersAndLabels(String name) throws IOException, SQLException {
    copyDirectory(STORED_CLUSTERS.resolve(name), directory);
    startCluster(OPTIONS);
    try (Connection connection = cluster.connect()) {
      assertStoredRows(connection);

      Jdbc.execute(connection, "SET trivet.load_label = 'second-load'");
      SqlClient.assertFailure(
          () -> Jdbc.execute(connection, "INSERT INTO typed (id) VALUES (1)"), "42710");
      String retry = "INSERT INTO typed SELECT * FROM typed_source WHERE id > 12";
      boolean hasLabelChecksums = name.compareTo("format-5") >= 0;
      if (hasLabelChecksums) {
        Jdbc.execute(connection, retry);
      } else {
        SqlClient.assertFailure(() -> Jdbc.execute(connection, retry), "42710");
      }
      Jdbc.execute(connection, "RESET trivet.load_label");
      // Co-located joins match only if the keys still hash to the same buckets.
      Jdbc.execute(connection, "CREATE TABLE new_ids AS SELECT id FROM typed_source");
      Jdbc.execute(connection, "CREATE TABLE new_names AS SELECT name FROM merged_source");
      assertThat(countRows(connection, "typed JOIN new_ids USING (id)")).isEqualTo(24);
      assertThat(countRows(connection, "merged JOIN new_names USING (name)")).isEqualTo(8);
    }
    try (Connection connection = connectAs("analyst")) {
      assertThat(countRows(connection, "typed")).isEqualTo(24);
      assertThatThrownBy(() -> Jdbc.execute(connection, "TRUNCATE typed"))
          .hasMessageContaining("read-only");
    }
  }

  @Test
  void acceptsChangesOfItsRowsAndColumns() throws IOException, SQLException {
    copyDirectory(STORED_CLUSTERS.resolve("format-2-views"), directory);
    startCluster(OPTIONS);
    try (Connection connection = cluster.connect()) {
      Jdbc.execute(
          connection,
          "ALTER TABLE typed ADD extra int; DELETE FROM typed WHERE id = 1; UPDATE typed SET extra = 7 WHERE id = 2");
      assertThat(queryRows(connection, "SELECT count(*), sum(extra) FROM typed"))
          .containsExactly("23|7");
      assertThatThrownBy(() -> Jdbc.execute(connection, "CALL trivet.withdraw_load('second-load')"))
          .hasMessageContaining("did not mark its rows");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"format-4", "format-5", "format-6", "format-7"})
  void opensWithItsChangedRowsColumnsAndViews(String clusterName) throws IOException, SQLException {
    copyDirectory(STORED_CLUSTERS.resolve(clusterName), directory);
    startCluster(OPTIONS);
    try (Connection connection = cluster.connect()) {
      for (String name : List.of("changed_in_snapshot", "changed_in_log")) {
        String totals = "SELECT count(*), sum(id), sum(extra) FROM " + name;
        assertThat(queryRows(connection, totals)).containsExactly("100|6000|7");
        assertThat(queryRows(connection, "SELECT * FROM " + name + " WHERE id = 2"))
            .containsExactly("2|7");
        assertThat(queryRows(connection, "TABLE " + name + "_reader")).containsExactly("2|3600");
        assertThat(countRows(connection, "pg_roles WHERE rolname = '" + name + "'")).isOne();
        Jdbc.execute(connection, "CALL trivet.withdraw_load('" + name + "')");
        assertThat(queryRows(connection, totals)).containsExactly("99|5000|7");
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "format-6, objects_in_snapshot",
    "format-6, objects_in_log",
    "format-7, objects_in_snapshot",
    "format-7, objects_in_log"
  })
  void opensWithItsRetainedRowsAndObjects(String clusterName, String schemaName)
      throws IOException, SQLException {
    copyDirectory(STORED_CLUSTERS.resolve(clusterName), directory);
    startCluster(OPTIONS);
    try (Connection connection = cluster.connect()) {
      Jdbc.execute(connection, "SET search_path = " + schemaName);
      assertThat(countPastRows(connection, "orders", "before_deletion")).isEqualTo(101);
      assertThat(countPastRows(connection, "truncated", "before_truncation")).isEqualTo(7);
      Jdbc.execute(connection, "UNDROP TABLE obsolete");
      Jdbc.execute(connection, "SET trivet.load_label = '%s_obsolete'".formatted(schemaName));
      Jdbc.execute(connection, "INSERT INTO obsolete VALUES (6); RESET trivet.load_label");
      assertThat(queryRows(connection, "SELECT count(*), sum(i) FROM obsolete"))
          .containsExactly("6|21");
      assertThat(
              countRows(
                  connection,
                  "(SELECT 1 WHERE has_table_privilege('%s', 'obsolete', 'SELECT')) p"
                      .formatted(schemaName)))
          .isOne();
    }
    assertStoredObjects(schemaName);
  }

  /** That release could store a wrong state, which a merge would keep. */
  @Test
  void refreshesItsMaterializedViewsInFull() throws IOException, SQLException {
    copyDirectory(STORED_CLUSTERS.resolve("format-6"), directory);
    startCluster(OPTIONS);
    try (Connection connection = cluster.connect()) {
      String methods =
          "SELECT DISTINCT refresh_method FROM system.tables WHERE table_name = 'totals'";
      Jdbc.execute(connection, "SET trivet.result_cache = on");
      Jdbc.execute(connection, "INSERT INTO objects_in_log.orders VALUES (103, 1)");
      for (String schemaName : List.of("objects_in_snapshot", "objects_in_log")) {
        Jdbc.execute(connection, "REFRESH MATERIALIZED VIEW %s.totals".formatted(schemaName));
      }
      assertThat(queryRows(connection, methods)).containsExactly("full");
    }
  }

  @Test
  void opensWithItsUnenforcedKeysAndEveryType() throws IOException, SQLException {
    copyDirectory(STORED_CLUSTERS.resolve("format-7"), directory);
    startCluster(OPTIONS);
    try (Connection connection = cluster.connect()) {
      for (String schemaName : List.of("keys_in_snapshot", "keys_in_log")) {
        assertStoredKeys(connection, schemaName);
        assertThat(countPastRows(connection, "satisfied", "before_deletion")).isEqualTo(5);
        Jdbc.execute(connection, "UNDROP TABLE dropped");
        assertThat(queryRows(connection, "TABLE dropped")).containsExactly("1", "1");
        assertValidatesStoredKeys(connection);
      }
    }
  }

  @Test
  void dropsItsStatesOfAsciiCaseConversion() throws IOException, SQLException {
    copyDirectory(STORED_CLUSTERS.resolve("format-7"), directory);
    startCluster(OPTIONS);
    assertUnicodeViews("case_in_snapshot");
    assertUnicodeViews("case_in_log");
  }

  @Test
  void restoresNoStateOfAsciiCaseConversion() throws IOException, SQLException {
    restoreBackup("format-7");
    assertUnicodeViews("case_in_log");
  }

  @Test
  void restoresItsUnenforcedKeysAndEveryType() throws IOException, SQLException {
    restoreBackup("format-7");
    try (Connection connection = cluster.connect()) {
      assertStoredKeys(connection, "keys_in_snapshot");
      assertStoredKeys(connection, "keys_in_log");
      assertValidatesStoredKeys(connection);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"format-6", "format-7"})
  void restoresItsBackup(String clusterName) throws IOException, SQLException {
    restoreBackup(clusterName);
    try (Connection connection = cluster.connect()) {
      assertStoredRows(connection);
      assertThat(queryRows(connection, "SELECT count(*), sum(id), sum(extra) FROM changed_in_log"))
          .containsExactly("100|6000|7");
      assertThat(queryRows(connection, "TABLE changed_in_log_reader")).containsExactly("2|3600");
    }
    assertStoredObjects("objects_in_snapshot");
    assertStoredObjects("objects_in_log");
  }

  @Test
  void opensWithItsRecordedMountPoints() throws IOException {
    copyDirectory(STORED_CLUSTERS.resolve("format-5"), directory);
    startCluster(OPTIONS);
    Transport transport = cluster.getNode("worker-0").getTransport();
    LegacyMounts mounts =
        Futures.await(transport.call("coordinator-0", new GetLegacyMounts("worker-0")));
    assertThat(mounts.mountsByDirectory().values()).hasSize(2).allMatch(list -> list.contains("/"));
  }

  @Test
  void rewritesEveryFormat1DataFile() throws IOException, SQLException {
    copyDirectory(STORED_CLUSTERS.resolve("format-2-views"), directory);
    List<Path> oldFiles = new ArrayList<>(listFiles("worker-0", ".*\\.data"));
    oldFiles.addAll(listFiles("worker-1", ".*\\.data"));
    assertThat(oldFiles).isNotEmpty();

    startCluster(OPTIONS);
    InProcessCluster.waitUntil(
        "all format 1 files are deleted", () -> oldFiles.stream().noneMatch(Files::exists));

    try (Connection connection = cluster.connect()) {
      assertStoredRows(connection);
    }
  }

  @Test
  void opensWithItsStarViewsAndComputedDecimals() throws IOException, SQLException {
    copyDirectory(STORED_CLUSTERS.resolve("format-2-views"), directory);
    startCluster(OPTIONS);
    String priceRow = "2|0.0|2.50|0.66666666666666666667|0.67|1.00";
    try (Connection connection = connectAs("writer")) {
      Jdbc.execute(connection, "SET trivet.load_label = 'first-load'");
      SqlClient.assertFailure(
          () -> Jdbc.execute(connection, "INSERT INTO price_totals VALUES (0, 0)"), "42710");
      assertThat(queryRows(connection, "TABLE price_totals"))
          .containsExactly("3.00|1.00000000000000000000", "3.00|1.00000000000000000000");
      assertThat(queryRows(connection, "SELECT * FROM prices WHERE id = 2"))
          .containsExactly(priceRow);
      assertThat(queryRows(connection, "SELECT * FROM partly_named WHERE key = 2"))
          .containsExactly(priceRow);
      assertThat(queryRows(connection, "SELECT * FROM merged_star WHERE id = 2"))
          .containsExactly(priceRow + "|x");
      assertThat(queryRows(connection, "SELECT key, total FROM starred ORDER BY 1"))
          .containsExactly("11|42", "12|42", "13|42");
      assertThat(queryRows(connection, "SELECT * FROM layered ORDER BY \"Doubled Price\""))
          .containsExactly("11|42|1.00", "12|42|2.00", "13|42|3.00");
      Jdbc.execute(connection, "CREATE OR REPLACE VIEW base (id) AS SELECT id + 10, 7 FROM prices");
      assertThat(queryRows(connection, "TABLE starred ORDER BY 1"))
          .containsExactly("11|42", "12|42", "13|42");
      assertThatThrownBy(() -> Jdbc.execute(connection, "DROP VIEW starred"))
          .hasMessageContaining("layered");
    }
    try (Connection connection = connectAs("operator")) {
      Jdbc.execute(connection, "DROP USER writer");
    }
  }

  @Test
  void refusesNewerNodeIdentity() throws IOException {
    copyDirectory(STORED_CLUSTERS.resolve("format-1"), directory);
    Files.writeString(
        directory.resolve("coordinator-0/disk-0/node.toml"), "format_version = " + NEWER_VERSION);
    assertThatThrownBy(() -> startCluster(OPTIONS))
        .hasMessageContainingAll("node.toml", "format_version = 99", "which this release reads");
  }

  @Test
  void refusesNewerCatalogSnapshot() throws IOException {
    copyDirectory(STORED_CLUSTERS.resolve("format-1"), directory);
    Path file = listFiles("coordinator-0", ".*/snapshot\\.[0-9_]+").getFirst();
    Files.write(file, ByteBuffer.wrap(Files.readAllBytes(file)).putInt(0, NEWER_VERSION).array());
    assertThatThrownBy(() -> startCluster(OPTIONS))
        .hasMessageContaining("the catalog has format version 99");
  }

  @Test
  void refusesNewerCatalogLogEntry() throws IOException {
    copyDirectory(STORED_CLUSTERS.resolve("format-1"), directory);
    Path file = listFiles("coordinator-0", ".*/log_inprogress_0").getFirst();
    Files.write(file, setLastEntryVersion(Files.readAllBytes(file)));
    assertThatThrownBy(() -> startCluster(OPTIONS))
        .hasMessageContaining("the catalog has format version 99");
  }

  private static void assertStoredRows(Connection connection) throws SQLException {
    for (Map.Entry<String, Integer> table : ROW_COUNTS.entrySet()) {
      String matchingRows = "(TABLE %1$s INTERSECT TABLE %1$s_source) m".formatted(table.getKey());
      assertThat(
              List.of(countRows(connection, table.getKey()), countRows(connection, matchingRows)))
          .as(table.getKey())
          .containsOnly(table.getValue());
    }
    assertThat(
            Jdbc.queryStrings(
                connection,
                "SELECT concat_ws('|', long_decimal, varchar_value, timestamp_value,"
                    + " interval_value) FROM typed WHERE date_value = '1999-12-03'"))
        .containsExactly(
            "-246913578024691357802469.1356|größe 2|2020-02-29 01:00:00.000001|2 mons 4 days 00:00:06");
  }

  @Test
  void comparesStoredLabelAfterAColumnWithADefaultIsAdded() throws IOException, SQLException {
    copyDirectory(STORED_CLUSTERS.resolve("format-6"), directory);
    startCluster(OPTIONS);
    try (Connection connection = cluster.connect()) {
      Jdbc.execute(connection, "ALTER TABLE typed ADD quantity int DEFAULT 4");
      Jdbc.execute(connection, "SET trivet.load_label = 'second-load'");
      String insert = "INSERT INTO typed SELECT *%s FROM typed_source WHERE 12 < id";
      SqlClient.assertFailure(
          () -> Jdbc.execute(connection, insert.formatted(", NULL::int")), "42710");
      Jdbc.execute(connection, insert.formatted(", 4"));
      Jdbc.execute(connection, insert.formatted(""));
      Jdbc.execute(connection, "ALTER TABLE typed ALTER quantity DROP DEFAULT");
      Jdbc.execute(connection, insert.formatted(""));
      assertThat(countRows(connection, "typed")).isEqualTo(24);
    }
  }

  private void restoreBackup(String clusterName) throws IOException, SQLException {
    Path backupDirectory = directory.resolve("backup");
    copyDirectory(STORED_CLUSTERS.resolve(clusterName).resolve("backup"), backupDirectory);
    startCluster(1, 3);
    try (Connection connection = cluster.connect()) {
      Jdbc.execute(connection, "CALL trivet.restore('%s')".formatted(backupDirectory));
    }
  }

  /** Checks that no query or refresh reuses what {@code letter-case.sql} has computed. */
  private void assertUnicodeViews(String schemaName) throws SQLException {
    try (Connection connection = cluster.connect()) {
      Jdbc.execute(connection, "SET trivet.result_cache = on; SET search_path = " + schemaName);
      assertThat(
              queryRows(connection, "SELECT * FROM converted WHERE quantity IN (1, 4) ORDER BY 1"))
          .containsExactly("1|JALAPEÑO|jalapeño|f", "4|ÉCLAIR|éclair|t");
      assertThat(
              queryRows(connection, "SELECT upper(name), sum(quantity) FROM products GROUP BY 1"))
          .containsExactlyInAnyOrder("JALAPEÑO|3", "ÉCLAIR|28");
      assertThat(queryRows(connection, "TABLE merged"))
          .containsExactlyInAnyOrder("JALAPEñO|1", "JALAPEÑO|2", "ÉCLAIR|20", "éCLAIR|8");

      Jdbc.execute(connection, "REFRESH MATERIALIZED VIEW over_view");
      assertThat(queryRows(connection, "TABLE over_view")).containsExactlyInAnyOrder("f|3", "t|28");
      Jdbc.execute(connection, "INSERT INTO products VALUES ('éCLAIR', 32)");
      Jdbc.execute(
          connection, "REFRESH MATERIALIZED VIEW merged; REFRESH MATERIALIZED VIEW appended");
      assertThat(queryRows(connection, "TABLE merged"))
          .containsExactlyInAnyOrder("JALAPEÑO|3", "ÉCLAIR|60");
      assertThat(queryRows(connection, "SELECT name, sum(quantity) FROM appended GROUP BY 1"))
          .containsExactly("éclair|60");
    }
  }

  /** Checks what {@code keys.sql} has left in one schema, which becomes the search path. */
  private static void assertStoredKeys(Connection connection, String schemaName)
      throws SQLException {
    Jdbc.execute(connection, "SET search_path = " + schemaName);
    assertThat(
            queryRows(connection, "SELECT id, sum(quantity) FROM violated GROUP BY id ORDER BY id"))
        .containsExactly("1|30", "2|30", "3|90");
    assertThat(countRows(connection, "referencing LEFT JOIN violated ON id = parent_id"))
        .isEqualTo(5);
    assertThat(countRows(connection, "referencing JOIN satisfied ON id = parent_id")).isEqualTo(2);
    assertThat(queryRows(connection, "SELECT region, id FROM satisfied ORDER BY id"))
        .containsExactly("north|1", "south|2", "north|3", "south|4");
    assertThat(
            queryRows(
                connection,
                "SELECT DISTINCT enforced FROM information_schema.table_constraints"
                    + " WHERE table_schema = current_schema AND constraint_type <> 'CHECK'"))
        .containsExactly("NO");
    assertThat(queryRows(connection, "TABLE all_types_source EXCEPT ALL TABLE all_types"))
        .isEmpty();
    assertThat(countRows(connection, "all_types")).isEqualTo(4);
  }

  /** A stored key accepts duplicates until it is validated, which its rows must pass. */
  private static void assertValidatesStoredKeys(Connection connection) throws SQLException {
    SqlClient client = new SqlClient(connection);
    client.execute("INSERT INTO violated VALUES (2, 'c', 0)");
    client.assertError("ALTER TABLE violated VALIDATE CONSTRAINT violated_pkey", "23505");
    client.execute("ALTER TABLE satisfied VALIDATE CONSTRAINT satisfied_pkey");
    client.assertError("INSERT INTO satisfied VALUES ('west', 2)", "23505", "(id)=(2)");
    client.execute("INSERT INTO satisfied VALUES ('west', 5, 'a')");
  }

  /** Checks what {@code objects.sql} has left in one schema, apart from retained rows. */
  private void assertStoredObjects(String name) throws SQLException {
    String totals = "SELECT * FROM totals ORDER BY status";
    try (Connection user = connectAs(name, name);
        Connection owner = cluster.connect()) {
      assertThat(queryRows(user, "SHOW statement_timeout")).containsExactly("7min");
      assertThat(queryRows(user, totals)).containsExactly("open|91|4995.00", "paid|1|1000.00");
      SqlClient.assertFailure(() -> Jdbc.execute(user, "DELETE FROM orders"), "42501");
      Jdbc.execute(user, "INSERT INTO orders (id, amount) VALUES (103, 5)");

      Jdbc.execute(owner, "SET trivet.result_cache = on; SET search_path = " + name);
      assertThat(queryRows(owner, "SELECT obj_description('orders'::regclass, 'pg_class')"))
          .containsExactly("One row for each order");
      Jdbc.execute(owner, "SET trivet.load_label = '%s'".formatted(name));
      Jdbc.execute(
          owner,
          "INSERT INTO orders (id, amount, due, token)"
              + " VALUES (101, NULL, '12:30', '00000000-0000-0000-0000-000000000101')");
      Jdbc.execute(owner, "RESET trivet.load_label; REFRESH MATERIALIZED VIEW totals");
      assertThat(queryRows(user, totals)).containsExactly("open|92|5000.00", "paid|1|1000.00");
      assertThat(queryRows(user, "SELECT * FROM orders WHERE id = 101"))
          .containsExactly("101|null|open|12:30:00|00000000-0000-0000-0000-000000000101");
      assertThat(countRows(owner, "truncated")).isZero();
    }
  }

  /**
   * {@code timeTableName} has the time at which to read {@code tableName}. On a machine whose clock
   * is before that time, the read is ambiguous, and its error names the equivalent time.
   */
  private static int countPastRows(Connection connection, String tableName, String timeTableName)
      throws SQLException {
    String time = Jdbc.queryStrings(connection, "TABLE " + timeTableName).getFirst();
    String source = tableName + " FOR SYSTEM_TIME AS OF '%s'";
    try {
      return countRows(connection, source.formatted(time));
    } catch (SQLException e) {
      if (!"55000".equals(e.getSQLState())
          || !queryRows(connection, "SELECT 1 WHERE now() > '%s'".formatted(time)).isEmpty()) {
        throw e;
      }
      String exactTime = e.toString().replaceFirst("(?s).*have the time (\\S+).*", "$1");
      return countRows(connection, source.formatted(exactTime));
    }
  }

  private Connection connectAs(String userName) throws SQLException {
    return connectAs(userName, userName + "-password");
  }

  private Connection connectAs(String userName, String password) throws SQLException {
    String parameters = "?user=%s&password=%s".formatted(userName, password);
    return DriverManager.getConnection(cluster.getJdbcUrl().replaceAll("\\?.*", parameters));
  }

  /** Returns each row's values as text, separated by {@code |}. */
  private static List<String> queryRows(Connection connection, String sql) throws SQLException {
    List<String> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      while (result.next()) {
        StringJoiner row = new StringJoiner("|");
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          row.add(result.getString(column));
        }
        rows.add(row.toString());
      }
    }
    return rows;
  }

  private static int countRows(Connection connection, String source) throws SQLException {
    return Integer.parseInt(
        Jdbc.queryStrings(connection, "SELECT count(*) FROM " + source).getFirst());
  }

  /** A record of Ratis's log is a varint length, an entry, and a CRC32C of both. */
  private static byte[] setLastEntryVersion(byte[] log) {
    int start = 0;
    int end = LOG_HEADER_BYTES - Integer.BYTES;
    while (end + Integer.BYTES < log.length && log[end + Integer.BYTES] != 0) {
      start = end + Integer.BYTES;
      ByteInput input = new ByteInput(log, start);
      int length = input.readVarInt();
      end = input.getPosition() + length;
    }
    int smileHeaderOffset = new String(log, StandardCharsets.ISO_8859_1).indexOf(":)\n", start);
    ByteBuffer buffer = ByteBuffer.wrap(log);
    buffer.putInt(smileHeaderOffset - 2 * Integer.BYTES, NEWER_VERSION);
    CRC32C checksum = new CRC32C();
    checksum.update(log, start, end - start);
    return buffer.putInt(end, (int) checksum.getValue()).array();
  }
}
